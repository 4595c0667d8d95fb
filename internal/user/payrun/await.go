package payrun

import (
	"context"

	"github.com/tidewell/quayside/client"
)

// AwaitPending waits until reads include what any sequencer that answers has accepted from an account's keys with full rights,
// and those of their forced transactions that have an operation which matters.
func AwaitPending(ctx context.Context, c *client.Client, account uint64, matters func(client.Op) bool) error {
	keys, err := payingKeys(ctx, c, account)
	if err != nil {
		return err
	}
	if err := awaitSequencedBriefly(ctx, c, keys); err != nil {
		return err
	}
	return awaitForced(ctx, c, keys, matters)
}
