package sequencer

import (
	"context"
	"time"

	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/wake"
)

const (
	soundingRetry = 250 * time.Millisecond
	endTimeout    = 2 * time.Second
)

// epochs is the ledger's count of rotations, as [quorum.Epochs]. A rotation of
// the posting key to itself is free, and changes nothing but that count.
type epochs struct{ *node }

func (e epochs) Epoch() (count uint64, current bool) {
	horizon, head := e.horizon.Load(), e.view.Head()
	if head == nil {
		return 0, false
	}
	return head.Rotations, horizon != 0 && head.Height >= horizon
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
	_ = e.ledger.Submit(ctx, chain.Sign(key, e.chain, &chain.Rotate{Serial: epoch, Key: head.Operator})) // only a block is an answer
}

// sound finds the horizon: a height that the ledger had not passed when this
// process began. The quorum that signed its last block had the one before, and
// an honest one of them is in any quorum that answers now.
func (e epochs) sound(ctx context.Context) {
	for ctx.Err() == nil {
		answered := 0
		for _, node := range e.ledger.Statuses(ctx) {
			if node.Err == nil {
				answered++
			}
		}
		if answered >= e.genesis.Quorum() {
			e.horizon.Store(e.ledger.Tip().Height + 1)
			return
		}
		wake.Sleep(ctx, soundingRetry)
	}
}
