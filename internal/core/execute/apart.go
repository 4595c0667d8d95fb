package execute

import (
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

// lightWork is a little more than a full frame of ordinary transactions weighs.
const lightWork = 1536

// IsHeavy reports whether some frames take longer, on average, than those of ordinary traffic.
func (*Executor) IsHeavy(frames []frame.Placed) bool { return weightOf(frames) > lightWork*len(frames) }

// RunApart is [Executor.Run] for up to 64 frames, and returns one piece for each.
func (x *Executor) RunApart(frames []frame.Placed, authentic []bool, recorder *exchange.Recorder) []*state.Wave {
	x.host.Recorder = recorder
	pieces := make([]*state.Wave, len(frames))
	x.perform(len(frames), weightOf(frames), func(i int) { x.frames[i].Decode(&frames[i], authentic[i]) }, func(i int) {
		x.host.ApplyDecoded(&x.frames[i], &frames[i], authentic[i])
		pieces[i] = x.writer.Cut()
	})
	return pieces
}
