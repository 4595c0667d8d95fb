package execute

import (
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

// lightWork is a little more than a full frame of ordinary transactions weighs.
const lightWork = 1536

// IsHeavy reports whether some frames take longer, on average, than those of ordinary traffic.
// Any of them may be a turn, which takes one core as long as all its work.
func (x *Executor) IsHeavy(frames []frame.Placed) bool {
	work := 0
	for i := range frames {
		_, declared := frame.Cost(frames[i].Kind, frames[i].Bytes)
		work += min(int(declared)*int(x.host.Width()), frame.MaxFrameWork)
	}
	return max(work, weightOf(frames)) > lightWork*len(frames)
}

// RunApart is [Executor.Run], but returns one piece for each.
func (x *Executor) RunApart(frames []frame.Placed, authentic []bool, recorder *exchange.Recorder) []*state.Wave {
	return x.run(frames, authentic, recorder, true)
}
