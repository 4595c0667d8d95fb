package sequencer

import (
	"context"
	"time"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/sequencer/replication"
	"github.com/tidewell/quayside/internal/sys/net/retry"
)

const (
	horizonRetry = 250 * time.Millisecond
	endTimeout   = 2 * time.Second
)

// epochs is the ledger's count of rotations, as [replication.Epochs]. A rotation of
// the posting key to itself is free, and changes nothing but that count.
type epochs struct{ *node }

func (e epochs) Epoch() (epoch replication.Epoch, current bool) {
	horizon, head := e.horizon.Load(), e.view.Head()
	if head == nil {
		return epoch, false
	}
	return replication.Epoch{Count: head.Rotations, Key: head.Operator}, horizon != 0 && head.Height >= horizon
}

func (e epochs) End(ctx context.Context, epoch uint64) {
	head := e.view.Head()
	if head == nil || head.Rotations != epoch {
		return
	}
	key, err := e.poster.Key(head.Operator)
	if err != nil {
		return // which the poster reports
	}
	ctx, cancel := context.WithTimeout(ctx, endTimeout)
	defer cancel()
	_ = e.ledger.Submit(ctx, ledger.Sign(key, e.signingID, &ledger.Rotate{Serial: epoch, Key: head.Operator})) // only a block is an answer
}

// findHorizon finds a height that the ledger had not passed when this process began.
func (e epochs) findHorizon(ctx context.Context) {
	for wait := (retry.Backoff{First: horizonRetry}); ctx.Err() == nil; {
		if fresh, err := e.ledger.FreshHeight(ctx); err == nil && fresh.Proven {
			e.horizon.Store(max(1, fresh.Height))
			return
		}
		wait.Wait(ctx)
	}
}
