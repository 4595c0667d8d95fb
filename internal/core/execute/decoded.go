package execute

import (
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/exchange/decoded"
	"github.com/tidewell/quayside/internal/core/frame"
)

// TryDecoded is [Executor.Try] for transactions that the caller has decoded as one frame, which has those tags, and an executor
// that records no waves. It uses no helper.
func (x *Executor) TryDecoded(f *decoded.Frame, txs []frame.Tx, tags *frame.Placed, recorder *exchange.Recorder) {
	x.host.Recorder = recorder
	if tags.First {
		x.host.NewBlock()
	}
	x.host.TryDecoded(f, txs, tags.Height, tags.Paid)
	x.writer.Cut()
}

// RunDecoded is [Executor.Run] for one frame that the caller has decoded with the same verdict, and such an executor.
func (x *Executor) RunDecoded(f *decoded.Frame, p *frame.Placed, authentic bool, recorder *exchange.Recorder) {
	x.host.Recorder = recorder
	x.host.ApplyDecoded(f, p, authentic)
	x.writer.Cut()
}
