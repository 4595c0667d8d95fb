package workload

import (
	"fmt"
	"math"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// Earmarking draws an operation that makes or settles an earmark among the first three accounts, rightly or with one fault.
func (d Dealing) Earmarking(signer uint64) frame.Op {
	n := d.Random.Uint64N
	oldest, next := d.View.OldestReference(), d.View.NextReference()
	for range 6 * n(2) {
		if e := d.View.EarmarkNumbered(oldest + n(1+next-oldest)*min(n(4), 1)); e != nil && (e.Remaining > 0 || n(6) == 0) {
			kind := []frame.OpKind{frame.ReleaseEarmark, frame.ReturnEarmark}[n(2)]
			return frame.Op{Kind: kind, Account: e.Payer + n(20)/19, Reference: e.Reference, Lots: e.Remaining + n(10)/9, Amount: n(e.Remaining + 3)}
		}
	}
	turn := 1 + n(2)
	op := frame.Op{
		Kind: frame.Earmark, Asset: uint16(n(2)), Account: (signer + turn) % 3, Lots: (1 + (signer+2*turn)%3) * min(n(4), 1), Amount: 10 * n(12),
		Reference: frame.NewReference(fmt.Sprint([]string{"", "é"}[n(5)/4], n(60))), LastBlock: d.Height + n(2*exchange.ReferenceDays/3),
	}
	switch n(30) {
	case 0:
		op.Asset = uint16(n(300))
	case 1:
		op.Account = n(6)
	case 2:
		op.Lots = n(6)
	case 3:
		op.Amount <<= 56
	case 4:
		op.LastBlock = d.Height - min(d.Height, 1)
	case 5:
		op.LastBlock += exchange.ReferenceDays
	case 6, 7:
		op.Capped, op.MaxFee, op.Hint = true, n(10), n(3)
	case 8, 9, 10, 11:
		op.Amount, op.Aliases = 10, frame.Aliases{Names: [frame.MaxAliases]uint64{n(2), n(9)}, Count: uint8(1 + n(2)), Checked: n(2) == 0}
	}
	op.LastBlock = min(op.LastBlock, math.MaxUint32)
	return op
}
