package bench

import (
	"context"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/execute"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/workload"
)

// addTurns orders each frame as a sequencer does, and declares just the work that it needs.
func (d *postedData) addTurns(ctx context.Context, generator *workload.Generator, cfg ReplayConfig) error {
	preview, record := execute.NewUnrecorded(d.opening.CopyCells()), exchange.Recorder{NoEvents: true}
	for d.txs < cfg.Txs && ctx.Err() == nil {
		if len(d.blocks) == 0 || d.blockTxs >= postedBlockTxs {
			d.startBlock()
		}
		txs := make([]frame.Tx, min(frame.MaxSignatures/max(cfg.OpsPerTx, 1), cfg.Txs-d.txs))
		for i := range txs {
			var err error
			if txs[i], err = frame.ParseTx(generator.Next(nil).Bytes); err != nil {
				return err
			}
		}
		record.Reset()
		order, count := preview.TryTurn(txs, uint64(len(d.blocks)), 0, &record)
		var entries []frame.Entry
		var signers []uint64
		var bodies [][]byte
		var extras []uint32
		for n, i := range order {
			tx := &txs[i]
			tx.Extra = exchange.WorkToDeclare(&record, &tx.Entry, &record.Txs[n]) - exchange.FixedWork(&tx.Entry)
			entries, signers, bodies, extras = append(entries, tx.Entry), append(signers, tx.Key), append(bodies, tx.Body), append(extras, tx.Extra)
		}
		turn := frame.Turn{Txs: count}
		span, _ := exchange.SpanOf(exchange.SpreadOf(d.setup), entries, turn)
		d.add(frame.AppendTurn(nil, d.population.SignFrame(d.chain, signers, bodies, 0), span, turn, extras))
	}
	return ctx.Err()
}
