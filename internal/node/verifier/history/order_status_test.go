package history

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
)

// life is what a reader of every transaction knows of an order.
type life struct {
	status       string
	filled, open uint64
	events       int
}

type lives map[OrderName]life

func (l lives) follow(tx *api.Transaction, op *api.Operation) {
	placed := OrderName{tx.Account, uint16(op.Market), op.OrderId}
	unborn := op.Kind == "place_order" && op.Outcome != ""
	for _, e := range op.OrderEvents {
		name := OrderName{e.Account, uint16(e.Market), e.OrderId}
		o := l[name]
		if unborn && name == placed && (e.Incoming || e.Kind == "rested") {
			o, unborn = life{}, false
		}
		if e.Kind == "rested" {
			o.open += e.Lots
		} else if !e.Incoming {
			o.open -= e.Lots
		}
		if e.Kind == "filled" {
			o.filled += e.Lots
		}
		o.status, o.events = e.Kind, o.events+1
		if o.open > 0 {
			o.status = "open"
		}
		l[name] = o
	}
	if unborn && l[placed].open == 0 {
		l[placed] = life{status: "refused"}
	}
}

func TestAnOrdersStatusIsWhatAllItsEventsAddUpTo(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(2 * (exchange.Edition + 1)) {
		random, s, store := rand.New(rand.NewPCG(seed, 0)), dealersOn(uint32(min(seed, exchange.Edition))), open(t, 1<<30)
		known := lives{}
		for range 30 {
			from, earlier := s.at.Transactions, maps.Clone(known)
			add(t, store, s.deal(random))
			view := store.View()
			for _, tx := range must(view.Transactions(from, nil)).Transactions {
				for _, op := range tx.Operations {
					known.follow(tx, op)
				}
			}
			for name, want := range known {
				if want == earlier[name] {
					continue
				}
				out := must(view.Order(name, s.at.Transactions, 1, want.open > 0))
				got := life{out.Status, out.Order.Filled, out.Order.Lots, len(out.Events)}
				for out.More {
					out = must(view.Order(name, out.Events[0].Transaction, 3, true))
					got.events += len(out.Events)
				}
				require.Equal(t, want, got, "seed %d, %+v", seed, name)
				seen[got.status] = true
			}
		}
		_, err := store.View().Order(OrderName{Account: dealers}, s.at.Transactions, 1, false)
		require.ErrorIs(t, err, ErrNotFound)
	}
	require.Len(t, seen, 5, seen)
}

func TestAShortHistoryDoesNotDenyAnOrder(t *testing.T) {
	random, s, store := rand.New(rand.NewPCG(1, 0)), dealersOn(exchange.Edition), open(t, 1<<30)
	s.deal(random)
	add(t, store, s.deal(random))
	_, err := store.View().Order(OrderName{Account: dealers}, s.at.Transactions, 1, false)
	require.ErrorIs(t, err, ErrDropped)
}
