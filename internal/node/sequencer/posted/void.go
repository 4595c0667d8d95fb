package posted

import (
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange"
)

// Voided returns the last block in which a transaction of the log's left its number unspent, or 0: the rules
// skipped its frame, or found a gap before it. No leader means to cause that, so its count of that key's numbers is wrong.
// It changes before [View.Ran] does.
func (v *View) Voided() uint64 { return v.voided.Load() }

// noteVoid looks at the frames that were run last, given which of them the log made.
func (v *View) noteVoid(height uint64, made []bool) {
	record := &v.runner.Record
	early := func(tx exchange.TxResult) bool { return tx.Status == exchange.SequenceGap }
	for i, result := range record.Frames {
		if made[i] && (result.Verdict != exchange.Applied || slices.ContainsFunc(record.TxsOf(result), early)) {
			v.voided.Store(height)
		}
	}
}
