package ledger

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/home"
)

const (
	usd, teu = 0, 1
	wealth   = 1 << 50 // of each asset, for each person
	opening  = 1000    // of each asset, in escrow
)

func keyOf(n byte) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{n}, 32)) }

func addressOf(key ed25519.PrivateKey) Address { return Address(key.Public().(ed25519.PublicKey)) }

var (
	operator, alice, bob, carol, pauper = keyOf(100), keyOf(101), keyOf(102), keyOf(103), keyOf(104)

	oldImage, newImage = merkle.Hash{1}, merkle.Hash{2}
	toys               = Machines{oldImage: toyStep, newImage: toyStep, firstImage: toyStep, retired.Images()[1].Hash: toyStep, thirdImage: toyStep, retired.Images()[3].Hash: toyStep, clockImage: toyStep}
)

// toyHash is the true hash of the toy machine inside a batch.
func toyHash(position uint64) merkle.Hash { return merkle.Leaf(appendU64(nil, position)) }

func toyStep(_ frame.ChainID, _ Batch, position uint64, _ merkle.Hash, proof []byte) (merkle.Hash, error) {
	if string(proof) != "proof" {
		return merkle.Hash{}, errors.New("not a proof")
	}
	return toyHash(position + 1), nil
}

func testGenesis() *genesis.Genesis {
	g := home.NewGenesis()
	g.Limits.UseSmallestCaps() // so that a block is quick to fill
	g.Nonce, g.Created = merkle.Hash{}, time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for n := range byte(7) {
		g.Validators = append(g.Validators, addressOf(keyOf(n)))
	}
	g.Operator, g.Image = addressOf(operator), oldImage
	g.Assets = []genesis.Asset{{Symbol: "USD", Supply: genesis.MaxSupply}, {Symbol: "TEU", Supply: genesis.MaxSupply}}
	g.Opening = genesis.Opening{Root: state.EmptyRoot(), Hash: merkle.Hash{9}, Totals: []uint64{opening, opening}}
	for _, key := range []ed25519.PrivateKey{alice, bob, carol} {
		for asset := range uint16(2) {
			g.Balances = append(g.Balances, genesis.Balance{Address: addressOf(key), Asset: asset, Amount: wealth})
		}
	}
	g.Game.MinBond = 1 << 38 // which leaves room for a test's own accounts
	return g
}

func onEdition3(g *genesis.Genesis) { g.Image = retired.Images()[3].Hash }

// rankedGame gives a chain the game and the limits of the first releases, whose blocks must still replay.
func rankedGame(g *genesis.Genesis) { g.UseRankedGame() }

// floorless gives it the open game under their limits: high caps, no floor and no chunk references.
func floorless(g *genesis.Genesis) {
	g.UseRankedGame()
	g.UseOpenGame()
}

// world is a proposer with a pool, and a follower that sees only its blocks.
type world struct {
	testing.TB
	*State
	pool     *Pool
	follower *State
	stamps   bool           // so a first frame need not begin a block
	last     Chunk          // the last chunk made
	waiting  map[uint64]*Tx // that wait, by number. Blocks carry them whole, as the first releases' did.
}

func newWorld(tb testing.TB, edits ...func(*genesis.Genesis)) *world {
	g := testGenesis()
	for _, edit := range edits {
		edit(g)
	}
	g.TieBond()
	s, err := toys.New(g)
	if err != nil {
		tb.Fatal(err)
	}
	follower, _ := toys.New(g)
	return &world{TB: tb, State: s, pool: NewPool(s), follower: follower}
}

func (w *world) sign(key ed25519.PrivateKey, body Body) []byte { return Sign(key, w.SigningID(), body) }

func (w *world) offer(raw []byte) error {
	tx, err := w.Decode(raw)
	if err != nil {
		return err
	}
	c, whole := tx.Body.(*Chunk)
	if !whole || tx.reference != nil {
		return w.pool.Add(tx)
	}
	if err := w.Cursor().Admits(Label{Number: c.Number, Prev: c.Prev, Signer: tx.Signer}); err != nil {
		return err
	}
	if w.waiting == nil {
		w.waiting = map[uint64]*Tx{}
	}
	w.waiting[c.Number] = tx
	return nil
}

// build returns the block that the pool makes of what waits.
func (w *world) build() [][]byte {
	waiting := w.waiting
	w.waiting = nil
	var txs []*Tx
	for _, number := range slices.Sorted(maps.Keys(waiting)) {
		if w.offer(waiting[number].Raw) == nil {
			txs = append(txs, w.waiting[number])
		}
	}
	return w.pool.Build(txs...)
}

func (w *world) submit(raws ...[]byte) {
	w.Helper()
	for _, raw := range raws {
		if err := w.offer(raw); err != nil {
			w.Fatalf("the pool refused a %v: %v", Kind(raw[0]), err)
		}
	}
}

// rejects checks that the block of raws is invalid, and that trying it changes nothing.
func (w *world) rejects(want error, raws ...[]byte) {
	w.Helper()
	before := w.Marshal()
	if err := w.Validate(raws); !errors.Is(err, want) {
		w.Errorf("Validate = %v, want %v", err, want)
	}
	if _, err := w.Apply(raws); !errors.Is(err, want) || !bytes.Equal(before, w.Marshal()) {
		w.Fatalf("Apply = %v, want %v and no change", err, want)
	}
}

// refuses checks that raw gets into neither the pool nor a block.
func (w *world) refuses(want error, raw []byte) {
	w.Helper()
	if err := w.offer(raw); !errors.Is(err, want) || Code(err) == "refused" {
		w.Errorf("the pool said %v (%s), want %v", err, Code(err), want)
	}
	w.rejects(want, raw)
}

// apply runs a block on both nodes, and checks what must hold after every one.
func (w *world) apply(raws ...[]byte) *Effects {
	w.Helper()
	e, err := w.Apply(raws)
	if err != nil {
		w.Fatal(err)
	}
	w.pool.Update()
	if _, err := w.follower.Apply(raws); err != nil || w.follower.Hash() != w.Hash() {
		w.Fatalf("block %d: the follower differs: %v", e.Height, err)
	}
	if err := w.CheckMoney(); err != nil {
		w.Fatalf("block %d: %v", e.Height, err)
	}
	var load Load
	for i, f := range e.Frames {
		if load = load.Plus(LoadOf(f.Kind, f.Bytes)); f.Leaf() != e.Leaves[i] || f.First != (i == 0) && !w.stamps {
			w.Fatalf("block %d: frame %d has a wrong leaf or tag", e.Height, i)
		}
	}
	if !load.Within(BlockLimit(w.Limits())) {
		w.Fatalf("block %d placed %v", e.Height, load)
	}
	if waiting := w.InboxWaiting(); len(waiting) > 0 && waiting[0].Due <= e.Height {
		w.Fatalf("block %d left inbox item %d, due by %d", e.Height, waiting[0].Number, waiting[0].Due)
	}
	return e
}

// block submits raws and runs the block that the pool builds.
func (w *world) block(raws ...[]byte) *Effects {
	w.Helper()
	w.submit(raws...)
	return w.apply(w.build()...)
}

func (w *world) runUntil(done func() bool) {
	w.Helper()
	for limit := w.height + 2000; !done(); w.block() {
		if w.height == limit {
			w.Fatalf("still waiting at block %d", limit)
		}
	}
}

// restart replaces the follower with one read from the proposer's encoding.
func (w *world) restart() {
	w.Helper()
	var err error
	saved := w.Marshal()
	if w.follower, err = toys.Unmarshal(w.genesis, saved); err != nil {
		w.Fatal(err)
	}
	if head := HeadOf(saved[:HeadSize]); w.State.sized && (head.MaxSize < uint64(len(saved)) || head.MaxSize > 3*uint64(len(saved))) {
		w.Fatalf("a state of %d bytes proves a bound of %d", len(saved), head.MaxSize)
	}
}

func testFrame(size int, signatures uint16, work uint32) []byte {
	header := frame.Header{Length: uint16(size - frame.HeaderSize), Signatures: signatures, Work: work}
	return append(header.Append(nil), bytes.Repeat([]byte{byte(size)}, int(header.Length))...)
}

// next returns the chunk after the last one made.
func (w *world) next(marker uint64, frames ...[]byte) *Chunk {
	c := Chunk{Number: w.last.Number + 1, Inbox: marker, Frames: frames}
	if w.last.Number > 0 {
		c.Prev = w.last.Hash()
	}
	w.last = c
	return &c
}

func (w *world) chunk(marker uint64, frames ...[]byte) []byte {
	return w.sign(operator, w.next(marker, frames...))
}

// sized returns the next chunk, exactly size bytes long.
func (w *world) sized(size int) []byte {
	var frames [][]byte
	for left := size - ChunkOverhead; left > 0; left -= len(frames[len(frames)-1]) {
		n := left
		if left > frame.MaxFrameSize {
			n = min(frame.MaxFrameSize, left-frame.HeaderSize)
		}
		frames = append(frames, testFrame(n, 1, 1))
	}
	return w.chunk(0, frames...)
}

func (w *world) seal() Batch {
	w.Helper()
	want := w.Sealed() + 1
	w.submit(w.chunk(0, testFrame(100, 1, 1)))
	w.runUntil(func() bool { return w.Sealed() == want })
	batch, _ := w.Batch(want)
	return batch
}

func (w *world) back(key ed25519.PrivateKey, amount, batch uint64, root merkle.Hash) []byte {
	entries := []game.Entry{{Batch: batch, Parent: w.Final().Root, Root: root}}
	return w.sign(key, &Play{&game.Back{Amount: amount, Entries: entries, Until: w.until()}})
}

// until returns the last block of a backing that is signed now.
func (w *world) until() uint64 {
	if w.game.Params().Ranked() {
		return 0
	}
	return w.height + 70
}

// finalize seals a batch and makes root its final root.
func (w *world) finalize(root merkle.Hash) {
	w.Helper()
	batch := w.seal()
	w.submit(w.back(carol, w.genesis.Game.MinBond, batch.Number, root))
	w.runUntil(func() bool { return w.Final().Batch == batch.Number })
}

func (w *world) decree(d Decree, voters int) []byte {
	for n := range byte(voters) {
		d.Votes = append(d.Votes, d.Vote(keyOf(n), w.SigningID()))
	}
	return w.sign(pauper, &d)
}

func deposits(sequence uint64, count int) *Inbox {
	b := &Inbox{Sequence: sequence}
	for range count {
		b.Deposits = append(b.Deposits, Deposit{Account: 7, Asset: teu, Amount: 5})
	}
	return b
}

func (w *world) forced(sequence uint64, count int) *Inbox {
	b := &Inbox{Sequence: sequence}
	tx := frame.Sign(bob, w.SigningID(), frame.DomainForced, 1, 0, []frame.Op{{Kind: frame.CancelAll, Market: frame.AllMarkets}})
	for range count {
		b.Forced = append(b.Forced, tx)
	}
	return b
}

// outbox returns an exchange's state with these withdrawals of TEU to pauper.
func outbox(amounts ...uint64) *state.Store {
	store := state.New()
	for n, amount := range amounts {
		w := frame.Withdrawal{To: addressOf(pauper), Asset: teu, Amount: amount}
		cell := state.Cell(w.Cell())
		store.Set(state.Outbox+state.Index(n), &cell)
	}
	return store
}

func payout(store *state.Store, first uint64, count int) *Payout {
	at := state.Outbox + state.Index(first)
	b := &Payout{Root: store.Root(), First: first, Proof: store.ProveRange(at, count)}
	for i := range state.Index(count) {
		b.Cells = append(b.Cells, *store.Get(at + i))
	}
	return b
}

func expect[T comparable](tb testing.TB, what string, got, want T) {
	tb.Helper()
	if got != want {
		tb.Errorf("%s = %v, want %v", what, got, want)
	}
}
