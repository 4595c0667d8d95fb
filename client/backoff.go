package client

import (
	"context"
	"errors"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/sys/net/retry"
)

// crowded reports whether every sequencer would refuse alike, so that moving to another only costs it a connection.
func crowded(failure error) bool {
	return refusedAs(failure, api.Refusal_PAUSED)
}

func refusedAs(failure error, code api.Refusal_Code) bool {
	refused, ok := errors.AsType[*RefusalError](failure)
	return ok && refused.Refusal.GetCode() == code
}

// insist repeats a call until it succeeds, ctx ends or the nodes prove to be another chain's.
func insist[T any](ctx context.Context, call func(context.Context) (T, error)) (none T, _ error) {
	for wait := (retry.Backoff{}); ; {
		value, err := call(ctx)
		if err == nil || errors.Is(err, ErrOtherChain) || errors.Is(err, ErrRestored) {
			return value, err
		}
		if !wait.After(ctx, err) {
			return none, errors.Join(context.Cause(ctx), err)
		}
	}
}
