package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	cmtlog "github.com/cometbft/cometbft/libs/log"
)

// consensusFailure is what CometBFT logs when its consensus goroutine has
// panicked. It then lingers, with its ports open.
const consensusFailure = "CONSENSUS FAILURE!!!"

// cometLog passes on CometBFT's errors, and stops the node for those that
// CometBFT would only log: a panic in consensus, and any failure of the disk.
type cometLog struct {
	life context.Context
	log  *slog.Logger
	fail func(error)
}

func (cometLog) Debug(string, ...any)        {}
func (cometLog) Info(string, ...any)         {}
func (l cometLog) With(...any) cmtlog.Logger { return l }

func (l cometLog) Warn(message string, keyvals ...any) { l.Error(message, keyvals...) }

func (l cometLog) Error(message string, keyvals ...any) {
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
	case diskFailed(cause):
		l.fail(cause)
	case message == consensusFailure:
		l.log.Debug("consensus panicked", "stack", stack)
		l.fail(fmt.Errorf("consensus stopped: %w", cause))
	default:
		l.log.Warn(message, "cause", cause)
	}
}
