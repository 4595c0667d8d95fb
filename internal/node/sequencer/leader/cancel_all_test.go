package leader

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
)

func restingIn(t testing.TB, market uint16) *frame.Tx {
	tx, err := frame.ParseTx(frame.OperatorTx(0, []frame.Op{{Kind: frame.PlaceOrder, Market: market, Price: 1, Lots: 1}}))
	require.NoError(t, err)
	return &tx
}

func TestCancelAllsCoverTheUnpostedOrdersThatAListHas(t *testing.T) {
	type order struct {
		ordersOf
		ticket, covered uint64
	}
	var u unposted
	var list []order
	random, txs, all := rand.New(rand.NewPCG(1, 2)), []*frame.Tx{restingIn(t, 0), restingIn(t, 1)}, 0
	for ticket := uint64(1); ticket < 10*placementsPerPage; ticket++ {
		of := ordersOf{random.Uint64N(20) * 1000, uint16(random.IntN(2))}
		switch roll := random.IntN(1000); {
		case roll == 0:
			posted := max(u.posted, ticket-random.Uint64N(min(ticket, placementsPerPage)))
			for u.forget(posted); len(list) > 0 && list[0].ticket <= posted; {
				list = list[1:]
			}
		case roll < 30:
			of.market |= uint16(random.IntN(2)) * frame.AllMarkets
			want, limit, until := 0, random.IntN(40), []uint64{forGood, 1 + random.Uint64N(3)}[random.IntN(2)]
			for i := len(list) - 1; i >= 0 && want < limit; i-- {
				if o := &list[i]; o.account == of.account && o.covered < until && (of.market == frame.AllMarkets || of.market == o.market) {
					o.covered, want = until, want+1
				}
			}
			require.Equal(t, want, u.cover(of, limit, until))
			all += want
		default:
			u.add(txs[of.market], of.account, ticket)
			list = append(list, order{of, ticket, 0})
		}
	}
	require.Greater(t, all, placementsPerPage)
	require.LessOrEqual(t, len(u.pages), len(list)/placementsPerPage+2)
}
