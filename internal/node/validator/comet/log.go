package comet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	cmtlog "github.com/cometbft/cometbft/libs/log"
	"golang.org/x/time/rate"
)

// consensusFailure is what CometBFT logs when its consensus goroutine has
// panicked. It then lingers, with its ports open.
const consensusFailure = "CONSENSUS FAILURE!!!"

// A faulty peer can cause a warning with each message, and must not fill the disk with them.
const warningsAtOnce, warningsPerSecond = 100, 1

// sparing is a log's handler that drops the lines over its limit.
type sparing struct {
	slog.Handler
	limit *rate.Limiter
}

func spare(log *slog.Logger) *slog.Logger {
	return slog.New(sparing{log.Handler(), rate.NewLimiter(warningsPerSecond, warningsAtOnce)})
}

func (s sparing) Enabled(ctx context.Context, level slog.Level) bool {
	return s.Handler.Enabled(ctx, level) && s.limit.Allow()
}

// logger passes on CometBFT's errors, and stops the node for those that
// CometBFT would only log: a panic in consensus, and any failure of the disk.
type logger struct {
	life context.Context
	log  *slog.Logger
	fail func(error)

	diskFailed func(error) bool
}

func (logger) Debug(string, ...any)        {}
func (logger) Info(string, ...any)         {}
func (l logger) With(...any) cmtlog.Logger { return l }

func (l logger) Warn(message string, keyvals ...any) { l.Error(message, keyvals...) }

func (l logger) Error(message string, keyvals ...any) {
	var cause error
	var stack any
	for i := 0; i+1 < len(keyvals); i += 2 {
		switch value := keyvals[i+1]; keyvals[i] {
		case "err", "error":
			var isError bool
			if cause, isError = value.(error); !isError {
				cause = fmt.Errorf("%v", value)
			}
		case "stack":
			stack = value
		}
	}
	switch {
	case l.life.Err() != nil, errors.Is(cause, errWithheld):
	case l.diskFailed(cause):
		l.fail(cause)
	case message == consensusFailure:
		l.log.Debug("consensus panicked", "stack", stack)
		l.fail(fmt.Errorf("consensus stopped: %w", cause))
	default:
		l.log.Warn(message, "cause", cause)
	}
}
