package execute

import (
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/exchange/decoded"
	"github.com/tidewell/quayside/internal/core/frame"
)

// TryDecoded is [Executor.Try] for transactions that the caller has decoded, in order, and an executor that records no waves. It uses no helper.
func (x *Executor) TryDecoded(frames []decoded.Frame, txs []frame.Tx, height, paid uint64, recorder *exchange.Recorder) {
	x.host.Recorder = recorder
	x.host.NewBlock()
	for i := range frames {
		count := len(frames[i].Entries)
		x.host.TryDecoded(&frames[i], txs[:count], height, paid)
		txs = txs[count:]
	}
	x.writer.Cut()
}

// RunDecoded is [Executor.Run] for one frame that the caller has decoded with the same verdict, and such an executor.
func (x *Executor) RunDecoded(f *decoded.Frame, p *frame.Placed, authentic bool, recorder *exchange.Recorder) {
	x.host.Recorder = recorder
	x.host.ApplyDecoded(f, p, authentic)
	x.writer.Cut()
}
