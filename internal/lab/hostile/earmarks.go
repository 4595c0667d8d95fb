package hostile

import (
	"strconv"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// earmarkUnits is each earmark's amount, and so how often it can be released.
const earmarkUnits = 1 << 10

func earmarkNamed(n int) frame.Reference {
	return frame.NewReference("E" + strconv.FormatInt(int64(n), 36))
}

// earmarksToRelease is how many [Releases] makes first.
func (o *Operator) earmarksToRelease() int {
	_, references := o.rooms()
	return min(o.Population.Size()/4, int(references)/8)
}

// earmarkTx has one payer, whose index is deep. The other parties are cold, and so is the asset's place in their wallets.
func (o *Operator) earmarkTx() tx {
	payer := o.dealers[0]
	if o.Attack == Releases && len(o.earmarks) >= o.earmarksToRelease() {
		return o.repeat(payer, frame.MaxOps, func() frame.Op {
			n := o.rng.IntN(len(o.earmarks))
			o.earmarks[n]--
			return frame.Op{Kind: frame.ReleaseEarmark, Account: payer, Reference: earmarkNamed(n), Lots: uint64(o.earmarks[n]) + 1, Amount: 1}
		})
	}
	return o.repeat(payer, frame.TxWork/exchange.EarmarkWork, func() frame.Op {
		payee, arbiter := payer, payer
		for payee == payer || arbiter == payer || arbiter == payee {
			payee, arbiter = o.anyone(), o.anyone()
		}
		o.earmarks = append(o.earmarks, earmarkUnits)
		return frame.Op{
			Kind: frame.Earmark, Asset: almsAsset, Account: payee, Lots: 1 + arbiter, Amount: earmarkUnits, Reference: earmarkNamed(len(o.earmarks) - 1),
			LastBlock: exchange.ReferenceDays * exchange.DefaultDayBlocks,
		}
	})
}
