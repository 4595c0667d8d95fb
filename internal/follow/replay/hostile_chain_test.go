package replay

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/execute"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/audit/model"
)

// hostileChain posts hostile frames as a ledger would, and runs the rules on them in order.
// As it goes it compares those with the audit's model, and with what a sequencer foresees.
type hostileChain struct {
	*hostile
	t       *testing.T
	opening *state.Store
	host    *exchange.Host
	model   *model.Exchange
	paid    uint64
	escrow  []uint64 // by asset, what went in less what came out
	burned  uint64
	moved   int // orders

	batches []*hostileBatch // by number
	blocks  []*hostileBlock // the one at the engine's height h is blocks[h-1]
}

type hostileBatch struct {
	image  *machine.Image
	blocks []*hostileBlock
	frames []frame.Placed
	roots  []merkle.Hash // before each frame, and after the last
	work   []uint32      // that each frame used
}

type hostileBlock struct {
	height   uint64 // the engine's, which has no gaps
	frames   []frame.Placed
	did      exchange.Recorder
	counters state.Cell // after it
}

func (c *hostileChain) root(batch uint64) merkle.Hash {
	return c.batches[batch].roots[len(c.batches[batch].frames)]
}

// newHostileChain begins on edition 0 if the seed is even. Either kind is upgraded on its way, an edition at a time.
func newHostileChain(t *testing.T, seed uint64) *hostileChain {
	return newHostileChainWith(t, seed, false)
}

// clockEdition is the first in which the ledger has its clock.
const clockEdition = 4

// newHostileChainWith may hurry: it then takes each edition as soon as it can, and ends on the draft.
func newHostileChainWith(t *testing.T, seed uint64, hurry bool) *hostileChain {
	g, last := newHostile(seed), uint32(exchange.Edition)
	c := &hostileChain{hostile: g, t: t, host: exchange.NewHost(g.store), model: g.newModel(), escrow: g.Totals()}
	if seed%8 == 5 {
		c.skipWithdrawals(1<<16 - g.rng.Uint64N(100)) // the outbox is about to cross a chunk
	}
	c.opening, c.batches = g.store.Clone(), []*hostileBatch{{roots: []merkle.Hash{g.store.Root()}}}
	batches := 4 + g.rng.IntN(6)
	upgradeAt := g.rng.IntN(batches - 1)
	if g.deep {
		upgradeAt = batches / 2
	}
	if hurry {
		batches, upgradeAt, last = 6, 0, exchange.Draft
	}
	for n := range batches {
		b := &hostileBatch{image: machine.OfEdition(g.Edition()), roots: []merkle.Hash{g.store.Root()}}
		c.batches = append(c.batches, b)
		if g.changeMood(); n == upgradeAt || n > upgradeAt && (g.Edition() < last || g.oneIn(4)) {
			b.image = machine.OfEdition(min(g.Edition()+1, last))
			c.upgrade(b.image)
		}
		for range batchBlocks {
			c.beginBlock()
			if g.oneIn(2) {
				c.postAsASequencer()
			}
			if g.Edition() >= clockEdition {
				c.postNewKeys()
			}
			most := pick(g, 3, 12)
			if g.deep && g.oneIn(3) {
				most = 2 * StretchFrames
			}
			for range 1 + g.rng.IntN(most) {
				c.post(g.frame())
			}
		}
	}
	c.audit()
	return c
}

// skipWithdrawals makes it as if so many had been made and paid, which the model cannot follow.
func (c *hostileChain) skipWithdrawals(count uint64) {
	const made, cleared = 16, 24
	counters := *c.store.Get(exchange.CountersCell)
	binary.LittleEndian.PutUint64(counters[made:], count)
	binary.LittleEndian.PutUint64(counters[cleared:], count)
	c.store.Set(exchange.CountersCell, &counters)
	c.paid, c.model.Lost = count, true
}

func (g *hostile) newModel() *model.Exchange {
	s := g.setup
	terms := model.Terms{
		Edition: int(s.Edition), DayBlocks: uint64(s.DayBlocks), Assets: s.Assets, UsableKey: sig.UsableKey,
		OpenAccountFee: s.Fees.OpenAccount, AddKeyFee: s.Fees.AddKey, WithdrawalFee: s.Fees.Withdrawal,
		Room: model.Room{
			NewKeys: uint64(s.Room.NewKeys), Orders: uint64(s.Room.Orders), Outbox: uint64(s.Room.Outbox),
			CrowdFee: uint64(s.Room.CrowdFee), References: uint64(s.ReferenceRoom),
		},
	}
	for _, market := range s.Markets {
		terms.Markets = append(terms.Markets, model.Market(market))
	}
	m := model.New(terms)
	for number := range g.AccountCount() {
		account, _ := g.Account(number)
		m.Open(*g.PublicKey(number))
		for _, b := range account.Balances {
			m.Fund(number, b.Asset, b.Available)
		}
	}
	return m
}

// beginBlock may first pass enough blocks with no frames for references to be forgotten.
func (c *hostileChain) beginBlock() {
	c.height += pick[uint64](c.hostile, 1, 1, 1, 2, 90, 180)
	if _, made := c.Outbox(); c.oneIn(2) {
		c.paid = made - c.rng.Uint64N(made-c.paid+1)/4
	}
	block, batch := &hostileBlock{height: uint64(len(c.blocks) + 1)}, c.batches[len(c.batches)-1]
	c.blocks, batch.blocks, c.host.Recorder = append(c.blocks, block), append(batch.blocks, block), &block.did
}

// post runs a frame, and returns its verdict and outcomes.
func (c *hostileChain) post(p frame.Placed) (exchange.Verdict, []exchange.Outcome) {
	block, batch := c.blocks[len(c.blocks)-1], c.batches[len(c.batches)-1]
	foreseenFirst := p.First
	if p.First, p.Paid = len(block.frames) == 0, c.paid; c.Edition() > 0 || p.Kind == frame.Upgrade {
		p.Height = c.height
	}
	if c.Edition() >= clockEdition { // the ledger's clock can move within a block, and its first frame can be any or none
		c.height += c.rng.Uint64N(4) / 3
		p.First = foreseenFirst || c.oneIn(3) && !slices.ContainsFunc(block.frames, func(p frame.Placed) bool { return p.First })
	}
	did, authentic := &block.did, c.authentic(p)
	outcomes, events := len(did.Outcomes), len(did.Events)
	c.host.Apply(p, authentic)
	if p.Kind == frame.Listing {
		c.setup.Assets, c.setup.Markets = c.Setup().Assets, c.Setup().Markets
		c.escrow = append(c.escrow, 0)[:c.setup.Assets]
	}
	result, work := did.Frames[len(block.frames)], uint32(0)
	for _, tx := range did.TxsOf(result) {
		work += tx.Work
	}
	block.frames, block.counters = append(block.frames, p), *c.store.Get(exchange.CountersCell)
	batch.frames, batch.roots, batch.work = append(batch.frames, p), append(batch.roots, c.store.Root()), append(batch.work, work)
	for _, e := range did.Events[events:] {
		switch {
		case e.Reason == exchange.ByDeposit:
			c.escrow[e.Asset] += e.Amount
		case e.Kind == exchange.Withdrew && e.Account != exchange.NoAccount:
			c.escrow[e.Asset] -= e.Amount
		case e.Reason == exchange.ByFee && e.Other == exchange.NoAccount:
			c.burned += e.Amount
		}
	}
	c.compareWithModel(p, authentic, did.Outcomes[outcomes:])
	return result.Verdict, did.Outcomes[outcomes:]
}

// compareWithModel does nothing once the model is lost, as it is after a cancel-all of edition 0 that is left half done.
func (c *hostileChain) compareWithModel(p frame.Placed, authentic bool, outcomes []exchange.Outcome) {
	m, forced := c.model, p.Kind == frame.Forced
	if m.Lost {
		return
	}
	if m.At(p.Height, p.Paid); p.First {
		m.BeginBlock(p.Height, p.Paid)
	}
	var f model.Frame
	var want, got []string
	switch p.Kind {
	case frame.Listing:
		if outcome := m.List(p.Bytes); outcome != "" {
			want = []string{outcome}
		}
	case frame.Upgrade:
		m.Upgrade(p.Bytes)
	case frame.Deposit:
		if deposit, ok := model.DecodeDeposit(p.Bytes); ok && int(deposit.Asset) < c.setup.Assets && deposit.Amount > 0 {
			want = []string{m.Credit(deposit)}
		}
	case frame.Forced:
		f = model.DecodeSingle(p.Bytes)
	default:
		f = model.DecodeSequenced(p.Bytes)
	}
	unusable := func(tx model.Tx) bool { return m.Signer(tx.Key) == nil }
	if authentic && !slices.ContainsFunc(f.Txs, unusable) && m.Reads(f) && m.Affords(f, forced) {
		m.Run(f, forced, func(_ *model.Tx, r model.Result) { want = append(want, r.Outcomes...) })
	}
	for _, outcome := range outcomes {
		got = append(got, outcome.String())
	}
	if !m.Lost {
		require.Equal(c.t, want, got, "block %d: %x", len(c.blocks), p.Bytes)
	}
}

// postAsASequencer begins a block with a frame that declares the least work that a preview says it needs.
func (c *hostileChain) postAsASequencer() {
	signed, s := c.txs(c.Edition() >= 1)
	txs, work := make([]frame.Tx, len(signed)), uint32(0)
	for i := range txs {
		if txs[i] = must(frame.ParseTx(signed[i])); txs[i].Key >= c.UsableKeys() && c.Edition() >= 1 || c.Edition() >= 4 { // where more keys are young
			work = uint32(len(txs)) * exchange.YoungKeyWork
		}
	}
	var foreseen exchange.Recorder
	preview := pick(c.hostile, execute.New, execute.New, execute.NewUnrecorded)(c.store.Copy())
	preview.Cores = execute.MaxCores
	preview.Try(txs, c.height, c.paid, &foreseen)
	var extras []uint32
	var rebates uint32
	for i := range foreseen.Txs {
		rebates += c.Prices().Rebate(&txs[i].Entry)
		own := exchange.WorkToDeclare(&foreseen, &txs[i].Entry, &foreseen.Txs[i])
		work, extras = work+own, append(extras, own-exchange.FixedWork(&txs[i].Entry))
	}
	p := frame.Placed{First: true, Bytes: frame.AppendFrame(nil, signed, &s, min(work-rebates/exchange.Parts, frame.MaxFrameWork))}
	if c.Edition() >= frame.ExtrasEdition && c.oneIn(2) {
		p.Bytes = withExtras(p.Bytes, extras)
	}
	if (work <= frame.SafeFrameWork || work <= frame.MaxFrameWork && c.Edition() < 4) && c.authentic(p) {
		verdict, outcomes := c.post(p)
		require.Equal(c.t, exchange.Applied, verdict)
		require.True(c.t, slices.Equal(foreseen.Outcomes, outcomes), "block %d: foreseen %v, and got %v", len(c.blocks), foreseen.Outcomes, outcomes)
	}
}

// postNewKeys has the newest keys sign, in frames that may pay for young ones. Some are of the same block, and some of the last few.
func (c *hostileChain) postNewKeys() {
	for range 3 {
		item := frame.DepositItem{Account: frame.NewAccount, PublicKey: hostileKey(0), Amount: 100}
		c.post(frame.Placed{Kind: frame.Deposit, Bytes: item.Append(nil)})
		key, _ := c.Key(c.KeyCount() - 1 - c.rng.Uint64N(min(c.KeyCount(), 12))/pick[uint64](c.hostile, 1, 12))
		tx := frame.Sign(hostileKeys()[0], testChain, frame.DomainSequenced, key.Index, key.NextSequence, []frame.Op{{Kind: frame.Transfer, Amount: 1}})
		body := tx[:len(tx)-frame.SignatureSize]
		challenge := sig.ChallengeOf((*[32]byte)(tx[len(body):]), &key.PublicKey, frame.AppendMessage(nil, testChain, frame.DomainSequenced, body))
		s := sig.Aggregate([]sig.Challenge{challenge}, [][32]byte{*frame.S(tx)})
		c.post(frame.Placed{Bytes: frame.AppendFrame(nil, [][]byte{tx}, &s, pick[uint32](c.hostile, exchange.YoungKeyWork-1, 4*exchange.YoungKeyWork))})
	}
}

// upgrade posts an upgrade's frames over one block or more, and requires that they keep every order.
func (c *hostileChain) upgrade(to *machine.Image) {
	before, frames := c.orders(), 1
	if c.Edition() == 0 {
		c.moved, frames = len(before), exchange.MoveFrames(c.setup.Room.Orders)
	}
	item := frame.UpgradeItem{Image: to.Hash(), DayBlocks: c.setup.DayBlocks, ReferenceRoom: c.setup.ReferenceRoom}
	if !slices.Contains(machine.Editions()[:2], to) {
		item.Changes = c.changes()
	}
	for n := range frames {
		if n == 0 || c.oneIn(8) {
			c.beginBlock()
			item.TradesFrom = c.height + pick[uint64](c.hostile, 1, 2, 3, 50)
		}
		c.post(frame.Placed{Kind: frame.Upgrade, Bytes: item.Append(nil)})
	}
	require.False(c.t, c.SharesBooks())
	require.Equal(c.t, before, c.orders())
}

// changes returns what the ledger could tell edition 2.
func (c *hostileChain) changes() frame.Changes {
	maybe := func(value uint64) uint64 { return pick(c.hostile, 0, value) }
	return frame.Changes{
		NextNumber:     maybe(c.AccountCount() + pick[uint64](c.hostile, 0, 1, 3, 140_000)),
		OpenAccountFee: maybe(c.rng.Uint64N(50)), AddKeyFee: maybe(c.rng.Uint64N(50)), WithdrawalFee: maybe(c.rng.Uint64N(50)), CrowdFee: maybe(c.rng.Uint64N(50)),
		Keys: maybe(c.rng.Uint64N(300)), Orders: maybe(c.rng.Uint64N(500)), Outbox: maybe(c.rng.Uint64N(100)), Width: c.rng.Uint64N(12),
	}
}

func (c *hostileChain) orders() map[exchange.Order]bool {
	all := map[exchange.Order]bool{}
	for number := range c.AccountCount() {
		for _, order := range c.Orders(number, frame.AllMarkets) {
			all[order] = true
		}
	}
	return all
}

// audit checks that money adds up, and that holds and books match the open orders and earmarks.
func (c *hostileChain) audit() {
	type level struct{ market, side, price uint64 }
	owned, ordered, listed := make([]uint64, c.setup.Assets), map[level]uint64{}, map[level]uint64{}
	for number := range c.AccountCount() {
		account, _ := c.Account(number)
		held, orders := make([]uint64, c.setup.Assets), c.Orders(number, frame.AllMarkets)
		for _, o := range orders {
			ordered[level{uint64(o.Market), uint64(o.Side), o.Price}] += o.Lots
			if m := c.setup.Markets[o.Market]; o.Side == frame.Buy {
				held[m.Quote] += o.Lots * o.Price * m.Tick
			} else {
				held[m.Base] += o.Lots * m.Lot
			}
		}
		for _, e := range c.Earmarks(number, 0) {
			if e != nil && e.Payer == number {
				held[e.Asset] += e.Remaining
			}
		}
		for _, b := range account.Balances {
			owned[b.Asset] += b.Total()
			held[b.Asset] -= b.Held
		}
		if slices.Max(held) != 0 || len(orders) != account.OpenOrders {
			c.t.Fatalf("%+v has %d orders, which hold another amount", account, len(orders))
		}
		for _, b := range c.modelBalances(number) {
			require.Equal(c.t, exchange.Balance(b), c.Balance(number, b.Asset), "account %d", number)
		}
	}
	owned[exchange.FeeAsset] += c.burned
	require.Equal(c.t, owned, c.Totals())
	require.Equal(c.t, owned, c.escrow)
	for market := range uint16(len(c.setup.Markets)) {
		bids, asks := c.Depth(market, frame.Buy, math.MaxInt), c.Depth(market, frame.Sell, math.MaxInt)
		require.True(c.t, len(bids) == 0 || len(asks) == 0 || bids[0].Price < asks[0].Price, "market %d is crossed", market)
		for side, book := range [][]exchange.Level{bids, asks} {
			for _, l := range book {
				listed[level{uint64(market), uint64(side), l.Price}] = l.Lots
			}
		}
	}
	require.Equal(c.t, ordered, listed)
}

func (c *hostileChain) modelBalances(account uint64) []model.Balance {
	if c.model.Lost || !c.model.HasAccount(account) {
		return nil
	}
	return c.model.Account(account).Balances
}
