package execute

import (
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/exchange/rules"
	"github.com/tidewell/quayside/internal/core/frame"
)

// Plan is the transactions of some frames to be, each of which should start with a turn.
type Plan struct {
	Frames [][]frame.Tx
	// Unposted may be nil. Otherwise the recorder must keep credits.
	Unposted *rules.Unposted
	// Tried is given what [Executor.TryTurn] returns, for each frame in order. It may reorder that frame, and must not keep order.
	Tried func(frame int, order []int, turn int)
}

// leastTeam cores try turns faster than one that has others decode for it.
const leastTeam = 3

// TryTurns is [Executor.TryTurn] for several frames. On several cores it may put off more, and gives the plan's Unposted the credits in place of the recorder.
func (x *Executor) TryTurns(plan Plan, height, paid uint64, recorder *exchange.Recorder) {
	x.host.Recorder = recorder
	x.host.NewBlock()
	places := make([]int, 0, frame.MaxSignatures)
	for first := 0; first < len(plan.Frames); {
		stage, weight := plan.Frames[first:min(first+stageFrames, len(plan.Frames))], 0
		for _, txs := range stage {
			for i := 0; i < len(txs) && weight < wakingWork; i++ {
				weight += txs[i].Ops * exchange.OrderWork
			}
		}
		if x.Cores >= leastTeam && !x.InOrder && x.newLane != nil && x.host.Width() > 1 && weight >= x.leastShared && x.team().triesNext(len(stage)) {
			first += x.team().try(plan, first, &frame.Placed{Height: height, Paid: paid}, x.frames[:], recorder)
			continue
		}
		x.perform(len(stage), weight, func(i int) { x.frames[i].DecodeTxs(stage[i]) }, func(i int) {
			order, turn := x.host.TryTurn(&x.frames[i], stage[i], height, paid, plan.Unposted, places)
			plan.Tried(first+i, order, turn)
		})
		x.writer.Cut()
		first += len(stage)
	}
}
