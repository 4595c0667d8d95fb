package disputelog

import (
	"fmt"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// Overtime is a batch that is next to be final, and is undecided after its window. All later batches wait for it.
type Overtime struct {
	game.Fork
	Since     uint64 // the block that would have decided it with no dispute
	DecidedBy uint64 // the last block that can, unless there is a time in which it has no live root
	Defended  uint64 // the same, if a verifier backs it in this window and stays
	Long      bool   // the window is, so Defended leaves out retrials
}

// OvertimeOf returns nil unless the game is in overtime.
func OvertimeOf(g *game.State) *Overtime {
	fork, over := g.Overtime()
	if !over {
		return nil
	}
	params, from := g.Params(), max(fork.Opened, g.Final().Height)
	defended, anyway := g.Bounds()
	return &Overtime{Fork: fork, Since: fork.First + params.Window, DecidedBy: from + anyway, Defended: from + defended, Long: params.IsLong()}
}

// Blocks returns how long the overtime has lasted at a height. It is 0 for nil.
func (o *Overtime) Blocks(height uint64) uint64 {
	if o == nil {
		return 0
	}
	return height - o.Since
}

// Tell describes the overtime for users who wait at a height. It returns nil for nil.
func (o *Overtime) Tell(height uint64, blockTime time.Duration) *api.Overtime {
	if o == nil {
		return nil
	}
	why := fmt.Sprintf("%d stakes still back %d different roots for it, and it is final once duels have left one", o.Live, o.LiveRoots)
	if o.LiveRoots < 2 && o.Opened > o.First {
		why = fmt.Sprintf("early backers were beaten, so its window started again in block %d", o.Opened)
	} else if o.LiveRoots < 2 {
		why = "a crowd of backings is holding its window open, so that none of them is shut out"
	}
	playing := "a verifier keeps playing"
	if o.Long {
		playing += " and no crowd wins a retrial"
	}
	return &api.Overtime{
		Batch: o.Batch, SinceHeight: o.Since, DecidedByHeight: o.DecidedBy,
		LiveRoots: uint32(o.LiveRoots), LiveStakes: uint32(o.Live), Duels: uint32(o.Duels),
		Reason: fmt.Sprintf("Batch %d is in overtime since block %d: %s. Later batches and withdrawals wait for it, until block %d at the latest if %s, and block %d otherwise. The first is in about %s.",
			o.Batch, o.Since, why, o.Defended, playing, o.DecidedBy, clock.Blocks(max(o.Defended, height)-height, blockTime)),
	}
}

// Edition returns the API's number for a game.
func Edition(p game.Params) uint32 {
	if p.Ranked() {
		return 1
	}
	return 2
}
