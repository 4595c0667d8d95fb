package leader_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
)

func TestTheLeaderReturnsEarmarksThatHaveRunOutWithinItsShareAndNoOthers(t *testing.T) {
	const payer, payee, count, perBlock = 1, 2, 300, 128
	s := startStepped(t, 1, func(g *genesis.Genesis) {
		g.Limits.InboxWork, g.Limits.BlockWork = frame.TxWork, frame.TxWork+4*frame.MaxFrameWork
	})
	view, last := exchange.NewView(s.store), s.base.Height()+12
	before := view.Balance(payer, 0)
	for first := 0; first <= count; first += 100 {
		require.Equal(t, 1, s.offer([]uint64{payer}, func(uint64) (_ uint64, ops []frame.Op) {
			for n := first; n < min(first+100, count+1); n++ {
				lastBlock := last + 1000*uint64(n/count) // so one stays
				ops = append(ops, frame.Op{Kind: frame.Earmark, Account: payee, Amount: 1, Reference: frame.NewReference(strconv.Itoa(n)), LastBlock: lastBlock})
			}
			return 0, ops
		}))
	}
	s.step(all)
	require.EqualValues(t, count+1, view.Balance(payer, 0).Held)
	for held := uint64(count + 1); held > 1; {
		s.step(all)
		now := view.Balance(payer, 0).Held
		require.LessOrEqual(t, held-now, uint64(perBlock))
		require.Less(t, s.base.Height(), last+10)
		held = now
	}
	s.requireForeseen()
	require.Equal(t, exchange.Balance{Available: before.Available - 1, Held: 1}, view.Balance(payer, 0))
	require.Equal(t, 2*count+1, s.seen["sequenced ok"])
	require.Zero(t, s.seen["sequenced not_allowed"]+s.seen["sequenced earmark_changed"], "none was sent early, or twice")
}
