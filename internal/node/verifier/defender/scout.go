package defender

import (
	"context"
	"errors"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// After an outage of days, fetching the missed blocks takes hours, and replaying them more. But the duels that are
// spending the node's allowance are at the tip, and over periods that it replayed before it left. They need only the
// ledger's present state. So a scout leaps to a validator's checkpoint, and plays from there until the first stage has caught up.

const (
	// leapBlocks is how far behind the tip the game may be played. Half of it is more than a checkpoint's age.
	leapBlocks = 2*ledgerclient.CheckpointBlocks + 10
	// leapBytes is the same for large blocks, which bring checkpoints more often. A restart can have a hundred of those to fetch again.
	leapBytes = 1280 << 20
	// scoutPauseBlocks pass after a leap that failed.
	scoutPauseBlocks = 15
)

var (
	errOvertaken    = errors.New("the first stage has caught up")
	errOtherHistory = errors.New("the ledger has been restored since this node's last block")
)

// keepScouting sends out a new scout whenever the last block that was played is far behind, until ctx ends.
func (d *Defender) keepScouting(ctx context.Context) error {
	recall := func() {}
	defer func() { recall() }()
	for clock.Sleep(ctx, d.Genesis.BlockTime()/2) {
		last, tip := d.lastPlayed(), d.Up.Tip().Height
		if !last.isFarFrom(tip, d.Ledger.Get().Params.IsLong()) {
			continue
		}
		played := last.height
		if _, current := d.Lookout.SigningID(); current {
			ahead, err := d.leap(ctx, played, tip)
			if err == nil {
				d.Log.Info("the node is far behind, so it plays the game ahead of its replay", "from_block", ahead.Height(), "skipped", ahead.Height()-played)
				recall()
				recall = d.sendScout(ctx, ahead)
				continue
			}
			if ctx.Err() == nil {
				d.Log.Warn("the game cannot be played ahead of replay for now", "error", err)
			}
		}
		clock.Sleep(ctx, scoutPauseBlocks*d.Genesis.BlockTime())
	}
	return ctx.Err()
}

// isFarFrom counts blocks only under a long window, since a short one's duels are over by then.
func (p played) isFarFrom(tip uint64, long bool) bool {
	behind := tip - min(tip, p.height)
	return long && behind >= leapBlocks || behind*uint64(p.bytes) >= leapBytes
}

// leap returns a state that is at least halfway to the tip, so that a faulty validator cannot make a scout crawl.
func (d *Defender) leap(ctx context.Context, played, tip uint64) (*ledger.State, error) {
	ahead, err := d.Up.StateAfter(ctx, (played+tip)/2)
	if err != nil {
		return nil, err
	}
	// No block links that state to the node's own. In another history its roots would be false, and lose the bond.
	if _, current := d.Lookout.SigningID(); !current {
		return nil, errOtherHistory
	}
	ahead.FollowHolds()
	return ahead, nil
}

// sendScout plays on ahead, and then on each later block in a task.
func (d *Defender) sendScout(ctx context.Context, ahead *ledger.State) (recall func()) {
	d.play(ctx, ahead, new(ledger.Effects))
	scouting, recall := context.WithCancel(ctx)
	d.scouts.Go(func() {
		err := d.Up.FollowState(scouting, ahead, func(_ ledgerclient.Block, effects *ledger.Effects) error {
			d.play(ctx, ahead, effects)
			if d.Ledger.Get().Height+replica.StaleBlocks >= ahead.Height() && d.HasRoomToFollow() {
				return errOvertaken
			}
			return nil
		})
		if scouting.Err() == nil && !errors.Is(err, errOvertaken) {
			d.Log.Warn("the game cannot be played ahead of replay for now", "block", ahead.Height()+1, "error", err)
			clock.Sleep(scouting, scoutPauseBlocks*d.Genesis.BlockTime())
			d.playFromFirstStage() // a restore may have lost the scout's blocks
		}
	})
	return recall
}
