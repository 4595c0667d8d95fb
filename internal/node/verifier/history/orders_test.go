package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
)

const dealers = 3

// dealersOn opens a few rich accounts under an edition of the rules.
func dealersOn(edition uint32) *source {
	setup := exchange.Setup{Edition: edition, Assets: 2, Markets: slices.Repeat([]exchange.Market{{Base: 1, Lot: 1, Tick: 1}}, 2)}
	rich := exchange.OpeningAccount{PublicKey: workload.NewPopulation(1, 1).PublicKey(0), Holdings: []exchange.Holding{{Amount: 1 << 40}, {Asset: 1, Amount: 1 << 40}}}
	store := state.New()
	must(exchange.Open(store, setup, slices.Values(slices.Repeat([]exchange.OpeningAccount{rich}, dealers))))
	return &source{host: exchange.NewHost(store)}
}

// deal makes a block of frames that often lack work, so that orders are cut short and ended ones stay in the books.
func (s *source) deal(random *rand.Rand) *Block {
	view, b := exchange.NewView(s.host.State), &Block{Results: new(exchange.Recorder), Batch: 1}
	s.host.Recorder = b.Results
	for i := range 20 {
		index, ops := workload.Dealing{Random: random, View: view, PublicKey: *view.PublicKey(0)}.Next()
		key, _ := view.Key(index)
		tx := append(frame.AppendBody(nil, index, key.NextSequence, ops), make([]byte, frame.SignatureSize)...)
		entry := must(frame.ParseTx(tx)).Entry
		work := exchange.FixedWork(&entry) + exchange.YoungKeyWork + random.Uint32N(1<<random.IntN(10))
		b.Frames = append(b.Frames, frame.Placed{First: i == 0, Bytes: frame.AppendFrame(nil, [][]byte{tx}, new([32]byte), work)})
		s.host.Apply(b.Frames[i], true)
	}
	s.place(b)
	return b
}

func ordersIn(view exchange.View, account uint64) map[client.OrderName]client.OpenOrder {
	orders := map[client.OrderName]client.OpenOrder{}
	for _, o := range view.Orders(account, frame.AllMarkets) {
		orders[client.OrderName{Market: o.Market, ID: o.ID}] = client.OpenOrder{Side: o.Side, Price: o.Price, Lots: o.Lots, Filled: o.PlacedLots - o.Lots}
	}
	return orders
}

// wantAllLotsTold requires that each lot of a new order that reached the book traded, rests or was dropped.
func wantAllLotsTold(t *testing.T, op *api.Operation) {
	var told uint64
	for _, e := range op.OrderEvents {
		if e.Incoming || e.Kind == "rested" {
			told += e.Lots
		}
	}
	if op.Kind == "place_order" && slices.Contains([]string{"ok", "unfilled", "cut_short"}, op.Outcome) {
		require.Equal(t, op.Lots, told, "%v", op)
	}
}

func TestOrdersRebuiltFromAnAccountsFeedsAreTheStates(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(4 * (exchange.Edition + 1)) {
		random, s, store := rand.New(rand.NewPCG(seed, 0)), dealersOn(uint32(seed%(exchange.Edition+1))), open(t, 1<<30)
		var ofOrders, ofTransactions [dealers]client.OpenOrders
		for range 60 {
			from := s.at.Transactions
			add(t, store, s.deal(random))
			for account := range uint64(dealers) {
				ofOrders[account].Account, ofTransactions[account].Account = account, account
				events := must(store.View().Orders(from, account)).Events
				ofOrders[account].Apply(events)
				ofTransactions[account].Apply(nil)
				for _, tx := range must(store.View().Transactions(from, &account)).Transactions {
					for _, op := range tx.Operations {
						ofTransactions[account].Apply(op.OrderEvents)
						wantAllLotsTold(t, op)
					}
				}
				want := ordersIn(exchange.NewView(s.host.State), account)
				require.Equal(t, want, ofOrders[account].Orders, "seed %d", seed)
				require.Equal(t, want, ofTransactions[account].Orders, "seed %d", seed)
				for _, e := range events {
					seen[fmt.Sprint(e.Kind, " ", e.Reason)] = true
				}
			}
		}
	}
	require.Len(t, seen, 10, "four kinds, and six reasons for a cancel: %v", seen)
}

// Its transaction changes no balance of the owner's, and has nothing else of it.
func TestAnOwnerIsToldWhenAStrangerRemovesItsEndedOrder(t *testing.T) {
	const owner, stranger, bot = 1, 2, dealers
	s, store := dealersOn(exchange.Edition), open(t, 1<<30)
	view := exchange.NewView(s.host.State)
	run := func(index uint64, work uint32, op frame.Op) {
		key, _ := view.Key(index)
		tx := append(frame.AppendBody(nil, index, key.NextSequence, []frame.Op{op}), make([]byte, frame.SignatureSize)...)
		b := &Block{Results: new(exchange.Recorder), Frames: []frame.Placed{{First: true, Bytes: frame.AppendFrame(nil, [][]byte{tx}, new([32]byte), work)}}}
		s.host.Recorder = b.Results
		s.host.Apply(b.Frames[0], true)
		s.place(b)
		add(t, store, b)
	}
	run(owner, 100, client.AddUnlimitedKey(*view.PublicKey(0)))
	run(bot, 100, client.Place(client.Order{ID: 7, Price: 5, Lots: 1}))
	run(owner, exchange.BaseWork, client.RevokeKey(bot))
	run(stranger, 100, client.Place(client.Order{Side: client.Sell, Price: 5, Lots: 1}))
	events := must(store.View().Orders(3, owner)).Events
	require.Len(t, events, 1)
	require.Equal(t, []string{"cancelled", "revoked"}, []string{events[0].Kind, events[0].Reason})
}

func TestAnOwnerIsToldWhenACloseCancelsItsOrder(t *testing.T) { // TR1
	const owner = 1
	s, store := dealersOn(exchange.Edition), open(t, 1<<30)
	tx := append(frame.AppendBody(nil, owner, 0, []frame.Op{client.Place(client.Order{ID: 7, Price: 5, Lots: 1})}), make([]byte, frame.SignatureSize)...)
	closing := frame.ListingItem{Action: frame.CloseMarket}
	b := &Block{Results: new(exchange.Recorder), Frames: []frame.Placed{
		{First: true, Bytes: frame.AppendFrame(nil, [][]byte{tx}, new([32]byte), 100)},
		{Kind: frame.Listing, Bytes: closing.Append(nil)},
	}}
	s.host.Recorder = b.Results
	for _, placed := range b.Frames {
		s.host.Apply(placed, true)
	}
	s.place(b)
	add(t, store, b)

	events := must(store.View().Orders(1, owner)).Events
	require.Equal(t, []*api.OrderEvent{{
		Kind: "cancelled", Reason: "closed", Transaction: 1, Height: s.at.Height,
		Account: owner, OrderId: 7, Side: api.OrderSide_ORDER_SIDE_BUY, Price: 5, Lots: 1,
	}}, events)
	require.Equal(t, events, must(store.View().Transactions(1, new(uint64(owner)))).Transactions[0].Operations[0].OrderEvents)
}
