package ledger

import (
	"crypto/ed25519"
	"math"
	"testing"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestASendMovesMoneyOnce(t *testing.T) {
	w := newWorld(t)
	send := w.sign(alice, &Send{To: addressOf(pauper), Asset: teu, Amount: 7})
	w.rejects(ErrStale, send, send)
	w.block(send, send)
	w.refuses(ErrStale, send)
	expect(t, "received", w.Balance(addressOf(pauper), teu), 7)
	expect(t, "left after the fee", w.Balance(addressOf(alice), usd), wealth-w.genesis.Fees.Ledger)
	expect(t, "sequence", w.Sequence(addressOf(alice)), 1)
}

func TestPayingOneselfCostsOnlyTheFee(t *testing.T) { // fault X1
	w := newWorld(t)
	fee := w.genesis.Fees.Ledger
	w.block(w.sign(alice, &Send{To: addressOf(alice), Asset: usd, Amount: wealth - fee}))
	w.block(w.sign(alice, &Send{Sequence: 1, To: addressOf(alice), Asset: teu, Amount: wealth}))
	expect(t, "USD", w.Balance(addressOf(alice), usd), wealth-2*fee)
	expect(t, "TEU", w.Balance(addressOf(alice), teu), wealth)
}

func TestTheSupplyCannotBuyMoreAccountsThanANodeHolds(t *testing.T) {
	const symptom, memory, sample = "no node could hold the accounts", 4_000_000_000, 50 // a ledger node of docs/operators/sizing.md
	knownbug.Expect(t, knownbug.Bug{ID: "K7", Symptom: symptom}, func(t *testing.T) {
		w := newWorld(t)
		before := len(w.Marshal())
		for i, key := range newCrowd(sample).keys {
			w.block(w.sign(alice, &Send{Sequence: uint64(i), To: addressOf(key), Amount: 1}))
		}
		size, price := uint64(len(w.Marshal())-before)/sample, (wealth-w.Balance(addressOf(alice), usd))/sample
		if accounts := w.genesis.Assets[usd].Supply / price; accounts > memory/size {
			t.Fatalf("%s: the supply buys %d accounts, of %d bytes each", symptom, accounts, size)
		}
	})
}

func TestBadPaymentsAreRefusedByName(t *testing.T) {
	w, to := newWorld(t), addressOf(bob)
	w.refuses(ErrFunds, w.sign(alice, &Send{To: to, Amount: wealth})) // nothing left for the fee
	w.refuses(ErrFunds, w.sign(pauper, &Send{To: to, Amount: 1}))
	w.refuses(ErrGap, w.sign(alice, &Send{Sequence: 1, To: to, Amount: 1}))
	w.refuses(ErrMalformed, w.sign(alice, &Send{To: to}))
	w.refuses(ErrMalformed, w.sign(alice, &Send{To: to, Amount: math.MaxUint64}))
	w.refuses(ErrMalformed, w.sign(alice, &Send{To: to, Asset: 2, Amount: 1}))
	w.refuses(ErrMalformed, w.sign(alice, &Send{Amount: 1}))
	w.rejects(ErrFunds, w.sign(alice, &Send{To: to, Asset: teu, Amount: wealth}), w.sign(alice, &Send{Sequence: 1, To: to, Asset: teu, Amount: 1}))

	wraps := Deposit{Asset: teu, Amount: genesis.MaxSupply} // four of them add up to 2^64
	w.refuses(ErrFunds, w.sign(alice, &Inbox{Deposits: []Deposit{wraps, wraps, wraps, wraps}}))
}

func TestSignaturesServeOneChainAndOnePurpose(t *testing.T) { // fault E3
	w := newWorld(t)
	other := newWorld(t, func(g *genesis.Genesis) { g.Nonce[0]++ })
	send := &Send{To: addressOf(bob), Amount: 1}
	w.refuses(ErrSignature, other.sign(alice, send))
	w.refuses(ErrSignature, other.chunk(0))
	w.refuses(ErrSignature, w.sign(pauper, mustDecode(t, other, other.decree(Decree{Action: CancelUpgrade}, 7)).Body))

	raw := w.sign(alice, send)
	signed := raw[:len(raw)-64]
	asTrade := ed25519.Sign(alice, frame.AppendMessage(nil, w.id, frame.DomainSequenced, signed))
	w.refuses(ErrSignature, append(signed, asTrade...))

	// Fault E2: under ZIP-215, zeros are a valid signature by the zero key.
	w.refuses(ErrSignature, append(send.appendTo(append([]byte{byte(KindSend)}, make([]byte, 32)...)), make([]byte, 64)...))
}

func mustDecode(t *testing.T, w *world, raw []byte) *Tx {
	t.Helper()
	tx, err := w.Decode(raw)
	if err != nil {
		t.Fatal(err)
	}
	return tx
}

// toyTrace is true before position wrongFrom, and ends in root.
type toyTrace struct {
	wrongFrom uint64
	root      merkle.Hash
}

func (tr toyTrace) Hashes(_ uint64, positions []uint64) (hashes []merkle.Hash, _ error) {
	for _, position := range positions {
		switch {
		case position == 1<<42:
			hashes = append(hashes, tr.root)
		case position >= tr.wrongFrom:
			hashes = append(hashes, toyHash(^position))
		default:
			hashes = append(hashes, toyHash(position))
		}
	}
	return hashes, nil
}

func (toyTrace) Prove(uint64, uint64) ([]byte, error) { return []byte("proof"), nil }

func TestALiarPaysFromItsStakeAndNeverFromEscrow(t *testing.T) { // faults B3, B4
	w := newWorld(t)
	truth, lie := outbox(10), outbox(10, opening-10)
	bond, batch := w.genesis.Game.MinBond, w.seal().Number
	w.block(w.back(alice, bond, batch, truth.Root()), w.back(bob, bond, batch, lie.Root()))
	w.refuses(ErrNotFinal, w.sign(bob, payout(lie, 0, 2)))

	traces := map[Address]toyTrace{addressOf(alice): {math.MaxUint64, truth.Root()}, addressOf(bob): {12345, lie.Root()}}
	var lastMove []byte
	for ; w.game.Counts().Duels > 0; w.restart() {
		for _, key := range [][]byte{alice, bob} {
			for _, duel := range player.Due(w.game, game.Key(addressOf(key))) {
				move, err := player.Answer(w.genesis.Game, duel, traces[addressOf(key)])
				if err != nil {
					t.Fatal(err)
				}
				lastMove = w.sign(key, &Play{move})
				w.rejects(game.ErrConflict, lastMove, lastMove)
				w.submit(lastMove)
			}
		}
		w.block()
	}
	w.refuses(game.ErrNoDuel, lastMove)
	expect(t, "moves and steps still in memory", w.plays.Len()+w.steps.Len(), 0)
	expect(t, "burned by the step proof", w.Burned(), bond/2)

	w.runUntil(func() bool { return w.Final().Batch == batch })
	w.refuses(ErrNotFinal, w.sign(bob, payout(lie, 0, 2)))
	for _, release := range player.Retire(w.game, game.Key(addressOf(alice))) {
		w.block(w.sign(alice, &Play{release}))
	}
	expect(t, "the honest side's money", w.Balance(addressOf(alice), usd), wealth+bond/2)
	expect(t, "the liar's money", w.Balance(addressOf(bob), usd), wealth-bond)
	expect(t, "escrow", w.Escrows()[usd], Escrow{Held: opening, Deposited: opening})
}

func TestTheSameFundsCannotBeStakedAndSent(t *testing.T) {
	w := newWorld(t)
	bond := w.game.Params().MinBond
	back := w.back(alice, bond, w.seal().Number, merkle.Hash{1})
	send := w.sign(alice, &Send{To: addressOf(bob), Amount: wealth - bond})
	w.rejects(ErrFunds, back, send)
	w.rejects(game.ErrFunds, send, back)
	e := w.block(send, back)
	expect(t, "transactions", len(e.Txs), 1)
	expect(t, "staked", w.game.Held(), bond)
}
