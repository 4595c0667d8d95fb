package ledger

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
)

// selling returns a world in which sales are open.
func selling(tb testing.TB) *world {
	w := newWorld(tb)
	w.block()
	return w
}

// sale offers a withdrawal of TEU for the next 1,000 blocks.
func (w *world) sale(payee ed25519.PrivateKey, number, amount, price uint64, edits ...func(*Sale)) Sale {
	sale := Sale{Number: number, To: addressOf(payee), Asset: teu, Amount: amount, Price: price, LastBlock: w.height + 1000}
	for _, edit := range edits {
		edit(&sale)
	}
	sale.Sign(payee, w.SigningID())
	return sale
}

func (w *world) purchase(buyer ed25519.PrivateKey, sales ...Sale) []byte {
	return w.sign(buyer, &Purchase{Sequence: w.Sequence(addressOf(buyer)), Basis: w.Hash(), Sales: sales})
}

// gain returns what one of the wealthy has more than at genesis.
func (w *world) gain(key ed25519.PrivateKey, asset uint16) int64 {
	return int64(w.Balance(addressOf(key), asset)) - wealth
}

func TestASalePaysThePayeeNowAndTheBuyerUnderTheFinalRoot(t *testing.T) {
	w, store := selling(t), outbox(100, 200, 300)
	e := w.block(w.purchase(alice, w.sale(pauper, 0, 100, 97), w.sale(pauper, 2, 300, 290)))
	expect(t, "the payee's money", w.Balance(addressOf(pauper), teu), 387)
	expect(t, "the buyer's fees", w.gain(alice, usd), -3*int64(w.Fees().Ledger))
	expect(t, "escrow", w.Escrows()[teu], Escrow{Held: opening, Deposited: opening})
	w.restart()
	expect(t, "advanced, after a restart", w.follower.Advanced(addressOf(alice), teu), 387)
	w.refuses(ErrNotFinal, w.sign(alice, payout(store, 0, 3)))

	w.finalize(store.Root())
	payments := w.block(w.sign(bob, payout(store, 0, 3))).Payments
	expect(t, "the first deed", *payments[0].Sold, Deed{addressOf(alice), 97, e.Height})
	expect(t, "the second", payments[1].Sold, nil)
	expect(t, "the payee's money", w.Balance(addressOf(pauper), teu), 587)
	expect(t, "the buyer's gain", w.gain(alice, teu), 13)
	expect(t, "advanced", w.Advanced(addressOf(alice), teu), 0)
	expect(t, "the deeds' root", w.sold.cells.Root(), newDeeds().cells.Root())
}

func TestWhoeverComesSecondLosesOnlyTheFee(t *testing.T) {
	w, store := selling(t), outbox(100, 200, 300)
	w.finalize(store.Root())
	first, lapsed := w.sale(pauper, 1, 200, 190), w.sale(pauper, 2, 300, 290, func(s *Sale) { s.LastBlock = w.height })
	e := w.apply(w.sign(bob, payout(store, 0, 1)), w.purchase(alice, first, first),
		w.purchase(bob, w.sale(pauper, 0, 100, 90), first, w.sale(pauper, 1, 200, 150), lapsed))
	expect(t, "sold", len(e.Bought), 1)
	expect(t, "the winner's outlay", w.gain(alice, teu), -190)
	expect(t, "the loser's outlay", w.gain(bob, teu), 0)
	expect(t, "the loser's fees", w.gain(bob, usd), -5*int64(w.Fees().Ledger))
	expect(t, "the payee's money", w.Balance(addressOf(pauper), teu), 290)
	inTime := w.sale(pauper, 2, 300, 290, func(s *Sale) { s.LastBlock = w.height + 1 })
	expect(t, "sold in its last block", len(w.block(w.purchase(bob, inTime)).Bought), 1)
}

func TestASaleOfAnotherWithdrawalBlocksNothingAndIsNeverPaid(t *testing.T) {
	w, store := selling(t), outbox(100)
	w.block(w.purchase(bob, w.sale(carol, 0, 100, 1), w.sale(pauper, 0, 101, 1), w.sale(pauper, 0, 100, 1, func(s *Sale) { s.Asset = usd })))
	w.block(w.purchase(alice, w.sale(pauper, 0, 100, 99)))
	w.finalize(store.Root())
	w.block(w.sign(bob, payout(store, 0, 1)))
	expect(t, "the true buyer's gain", w.gain(alice, teu), 1)
	expect(t, "the other's", w.gain(bob, teu), -2)
}

func TestADeedOfNoWithdrawalGoesOnceAllOfItsTimeArePaid(t *testing.T) {
	w, early, late := selling(t), outbox(100, 200, 300), outbox(100, 200, 300, 400)
	junk := w.sale(carol, 1<<30, 100, 1)
	w.block(w.purchase(bob, junk), w.purchase(alice, w.sale(pauper, 2, 300, 290)))
	w.submit(w.back(carol, w.genesis.Game.MinBond, w.seal().Number, early.Root()))
	w.block(w.purchase(alice, w.sale(pauper, 3, 400, 390)))
	w.runUntil(func() bool { return w.Final().Batch == 1 })
	for first := range uint64(3) {
		expect(t, "deeds while a withdrawal is unpaid", len(w.sold.index), 3)
		w.block(w.sign(bob, payout(early, first, 1)))
		w.restart()
	}
	expect(t, "the false deed", w.DeedOf(junk.Number, junk.Withdrawal), nil)
	w.finalize(late.Root())
	w.block(w.sign(bob, payout(late, 3, 1)))
	expect(t, "the true buyer's gain", w.gain(alice, teu), 20)
}

func TestAVoidPayoutPaysNoBuyer(t *testing.T) {
	w, store := selling(t), outbox(opening+1)
	w.block(w.purchase(alice, w.sale(pauper, 0, opening+1, opening)))
	w.finalize(store.Root())
	expect(t, "void", w.block(w.sign(bob, payout(store, 0, 1))).Payments[0].Void, true)
	expect(t, "the buyer's loss", w.gain(alice, teu), -opening)
	expect(t, "escrow", w.Escrows()[teu].Held, opening)
}

func TestAPurchaseBuysOnlyOnOneOfTheLastStates(t *testing.T) {
	for age, want := range map[int]int{RecentStates - 1: 1, RecentStates: 0} {
		w := selling(t)
		raw := w.purchase(alice, w.sale(pauper, 0, 100, 90))
		for range age {
			w.block()
		}
		w.restart()
		expect(t, "sold", len(w.block(raw).Bought), want)
		expect(t, "fees", w.gain(alice, usd), -2*int64(w.Fees().Ledger))
	}
}

func TestAPurchaseOfALostHistoryBuysNothing(t *testing.T) {
	w := selling(t)
	rolledBack, restored := w.backup(), w.backup()
	w.block(w.chunk(0, testFrame(50, 1, 1)))
	sale := w.sale(pauper, 0, 100, 90)
	raw := w.purchase(alice, sale)
	rolledBack.block()
	expect(t, "sold after a rollback", len(rolledBack.block(raw).Bought), 0)

	restored.act(era.Restore)
	restored.refuses(ErrSignature, raw)
	restored.refuses(ErrSignature, restored.purchase(alice, sale))
	expect(t, "sold anew", len(restored.block(restored.purchase(alice, restored.sale(pauper, 0, 100, 90))).Bought), 1)
}

func TestMisshapenPurchasesAreRefused(t *testing.T) {
	w := selling(t)
	good := w.sale(pauper, 0, 100, 90)
	cheaper := good
	cheaper.Price--
	w.refuses(ErrSignature, w.purchase(alice, good, cheaper))
	w.refuses(ErrSignature, w.purchase(alice, w.sale(alice, 0, 100, 90, func(s *Sale) { s.To = addressOf(pauper) })))
	w.refuses(ErrSignature, w.purchase(alice, Sale{To: [32]byte{1}, Amount: 1, Price: 1, Signature: signature{1}})) // anyone can sign for it
	w.refuses(ErrMalformed, w.purchase(alice))
	w.refuses(ErrMalformed, w.purchase(alice, w.sale(pauper, 0, 100, 0)))
	w.refuses(ErrMalformed, w.purchase(alice, w.sale(pauper, 0, 100, 101)))
	w.refuses(ErrMalformed, w.purchase(alice, w.sale(pauper, 0, 100, 90, func(s *Sale) { s.Asset = 2 })))
	w.refuses(ErrTooLarge, w.purchase(alice, slices.Repeat([]Sale{good}, MaxSales+1)...))
	w.refuses(ErrFunds, w.purchase(alice, good, w.sale(pauper, 1, wealth, wealth)))
	raw := w.purchase(alice, good)
	w.block(raw)
	w.refuses(ErrStale, raw)
}

func TestPurchasesCompeteByPriceForABlocksSales(t *testing.T) {
	w := selling(t)
	full := slices.Repeat([]Sale{w.sale(pauper, 0, 100, 90)}, MaxSales)
	raws := [][]byte{w.purchase(alice, full...), w.purchase(bob, full...), w.sign(carol, &Purchase{Basis: w.Hash(), Sales: full, Tip: 1})}
	w.rejects(ErrTooLarge, raws...)
	e := w.block(raws...)
	expect(t, "purchases", len(e.Txs), 2)
	expect(t, "the buyer", e.Bought[0].Buyer, addressOf(carol))
	expect(t, "purchases in the next block", len(w.block().Txs), 1)
}

// An earlier release runs every block up to the one that ends with the upgrade.
func TestSalesOpenOnlyOnceNoEarlierReleaseCanFollow(t *testing.T) {
	w := newWorld(t, func(g *genesis.Genesis) { g.Image = secondImage })
	_, decree := w.schedule(w.successor(), 700)
	w.block(decree)
	closed := func() {
		w.refuses(ErrSalesClosed, w.purchase(alice, w.sale(pauper, 0, 100, 90)))
		expect(t, "what the hash covers of sales", len(w.sold.digest()), 0)
	}
	closed()
	w.runUntil(func() bool { return w.Image() == w.successor() })
	closed()
	w.block()
	expect(t, "sold", len(w.block(w.purchase(alice, w.sale(pauper, 0, 100, 90))).Bought), 1)
}

func TestEveryByteOfSavedDeedsIsChecked(t *testing.T) {
	w := selling(t)
	w.block(w.purchase(alice, w.sale(pauper, 0, 100, 90), w.sale(pauper, 1, 100, 90)))
	saved, deeds := w.Marshal(), w.appendDeeds(nil)
	for i := range deeds {
		damaged := bytes.Clone(saved)
		damaged[bytes.Index(saved, deeds)+i] ^= 1
		if _, err := toys.Unmarshal(w.genesis, damaged); !errors.Is(err, ErrDamaged) {
			t.Fatalf("byte %d changed: %v", i, err)
		}
	}
}

func TestEachPayeeIsPaidOnceWhateverRaces(t *testing.T) {
	const count, amount = 100, 10
	for seed := range uint64(3) {
		w, store, random := selling(t), outbox(slices.Repeat([]uint64{amount}, count)...), rand.New(rand.NewPCG(seed, 0))
		w.finalize(store.Root())
		got, gains := map[uint64]uint64{}, map[Address]int64{}
		for w.Paid() < count {
			var raws [][]byte
			for _, buyer := range []ed25519.PrivateKey{alice, bob} {
				number := min(max(w.Paid(), 2)-2+random.Uint64N(9), count-1)
				raws = append(raws, w.purchase(buyer, w.sale(pauper, number, amount, 1+random.Uint64N(amount))))
			}
			raws = slices.Insert(raws, random.IntN(3), w.sign(carol, payout(store, w.Paid(), 1)))
			for _, b := range w.apply(raws...).Bought {
				expect(t, "an earlier price", got[b.Number], 0)
				got[b.Number] = b.Price
				gains[b.Buyer] += int64(amount - b.Price)
			}
			w.restart()
		}
		expect(t, "some are sold, and some not", len(got) > count/2 && len(got) < count, true)
		expect(t, "alice's gain", w.gain(alice, teu), gains[addressOf(alice)])
		expect(t, "bob's gain", w.gain(bob, teu), gains[addressOf(bob)])
		expect(t, "deeds left", len(w.sold.index), 0)
	}
}

func BenchmarkFullPurchase(b *testing.B) {
	w := selling(b)
	for b.Loop() {
		b.StopTimer()
		var sales []Sale
		for n := range uint64(MaxSales) {
			sales = append(sales, w.sale(pauper, w.height*MaxSales+n, 100, 90))
		}
		raw := w.purchase(alice, sales...)
		b.StartTimer()
		if e, err := w.Apply([][]byte{raw}); err != nil || len(e.Bought) != MaxSales {
			b.Fatal(err)
		}
	}
}
