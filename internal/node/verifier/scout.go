package verifier

import (
	"context"
	"sync"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// After an outage of days, replay needs hours, and the first stage can run only a queue ahead of it. The duels that
// are spending the node's allowance are at the tip, and mostly over periods that it replayed long ago. So a
// scout goes ahead with a copy of the ledger's state, and plays from there until the first stage has caught up.
type scout struct {
	stop    context.CancelFunc
	running sync.WaitGroup
}

// scoutFrom sends a scout on from base, unless one is out.
func (d *defender) scoutFrom(ctx context.Context, base *ledger.State) error {
	if d.scout != nil {
		return nil
	}
	n := d.node
	ahead, err := ledger.Unmarshal(n.genesis, base.Marshal())
	if err != nil {
		return err
	}
	n.log.Info("replay is far behind, so the game is followed ahead of it", "from_block", base.Height())
	d.scout = new(scout)
	var scouting context.Context
	scouting, d.scout.stop = context.WithCancel(ctx)
	d.scout.running.Go(func() {
		for {
			err := n.up.FollowState(scouting, ahead, func(_ ledgerclient.Block, effects *ledger.Effects) error {
				d.play(ctx, ahead, effects)
				return nil
			})
			if !clock.Sleep(scouting, scoutPauseBlocks*n.genesis.BlockTime()) {
				return
			}
			n.log.Warn("the game cannot be followed ahead of replay for now", "block", ahead.Height()+1, "error", err)
		}
	})
	return nil
}

// scoutPauseBlocks pass before a scout that failed tries again. Anything lasting stops the first stage when that gets there.
const scoutPauseBlocks = 15

func (d *defender) recallScout() {
	if d.scout != nil {
		d.scout.stop()
		d.scout.running.Wait()
		d.scout = nil
	}
}
