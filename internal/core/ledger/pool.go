package ledger

import (
	"cmp"
	"fmt"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/frame"
)

// Pool holds the transactions that wait for a block at one ledger node. Each
// kind has its own room, so a flood of one kind keeps out no other. A pool never
// reports success for what it has not kept. But it may later drop a transaction
// for a better one, and it forgets all on a restart: only a block is success.
//
// Every method needs the state's write lock, and [Pool.Update] must follow each
// [State.Apply].
type Pool struct {
	// Skip, if set, keeps transactions out of the blocks that this pool builds.
	// It is for showing that a censoring validator does no harm.
	Skip func(*Tx) bool

	s              *State
	game           *game.Pool
	signingID      frame.ChainID // that the plays in game sign
	payouts        payoutQueue
	paying         payingQueue
	decree, rotate *Tx
}

// NewPool returns the empty pool of s, which can have only one.
func NewPool(s *State) *Pool {
	s.pooled = make(decoded)
	p := &Pool{s: s, payouts: payoutQueue{s: s}}
	p.emptyGame()
	p.paying = p.newPayingQueue()
	return p
}

func (p *Pool) emptyGame() {
	p.game, p.signingID = game.NewPool(), p.s.SigningID()
	p.game.Defers = func(key game.Key) bool { return p.paying.overdrawn[key] }
}

// Add takes a transaction from [State.Decode], or says why not. Adding one that
// is waiting already succeeds.
func (p *Pool) Add(tx *Tx) error {
	if tx.era != p.s.Era().Number { // its signature or its votes may no longer count
		var err error
		if tx, err = p.s.Decode(tx.Raw); err != nil {
			return err
		}
	}
	if p.s.pooled.find(tx.Raw) != nil {
		return nil
	}
	switch b := tx.Body.(type) {
	case *Play:
		if err := p.s.checkBasis(b.Tx); err != nil {
			return err
		}
		err := p.game.Add(p.s.game, p.s.Env(), game.Signed{Signer: game.Key(tx.Signer), Tx: b.Tx, Raw: tx.Raw})
		if err != nil {
			return err
		}
		switch b.Tx.(type) {
		case *game.Move: // not backings: one stake could renew its own until they filled the cache
			p.s.plays.Add(signatureOf(tx.Raw), tx)
		case *game.Back:
			p.paying.dropUnfunded(tx.Signer)
		}
		return nil
	case *Chunk:
		if tx.reference != nil {
			return fmt.Errorf("%w: only a proposer makes references; send the chunk itself", ErrMalformed)
		}
		return fmt.Errorf("%w: a chunk waits in a validator's store, and not in its pool", ErrMalformed)
	case *Payout:
		return p.payouts.add(tx)
	case *Decree:
		if err := cmp.Or(p.s.checkCancel(b), p.s.checkUpgrade(b)); err != nil { // even where a block may hold it
			return err
		}
		return p.addOnly(&p.decree, tx)
	case *Purchase:
		if err := p.s.CheckSalesOpen(); err != nil {
			return err
		}
		return p.paying.add(tx)
	case *Rotate:
		return p.addOnly(&p.rotate, tx)
	default:
		return p.paying.add(tx)
	}
}

// addOnly keeps the newest valid transaction of a kind that a block needs once.
func (p *Pool) addOnly(place **Tx, tx *Tx) error {
	err := p.s.newPlan().add(tx)
	if err == nil {
		*place = tx
	}
	return err
}

// Update drops what the last block took or made invalid.
func (p *Pool) Update() {
	if p.signingID != p.s.SigningID() {
		p.emptyGame()
	}
	if p.game.Update(p.s.game, p.s.Env()); p.game.Len() == 0 {
		// Nothing is on its way to a block. Otherwise an attack's last moves would stay in memory for hours.
		p.s.plays.Purge()
		p.s.steps.Purge()
	}
	payouts, paying := p.payouts.waiting, p.paying.waiting
	clear(p.s.pooled)
	p.payouts = payoutQueue{s: p.s}
	p.paying = p.newPayingQueue()
	orders := p.orders()
	p.decree, p.rotate = nil, nil
	for _, waiting := range [][]*Tx{payouts, paying, orders} {
		for _, tx := range waiting {
			_ = p.Add(tx) // a refusal is the drop
		}
	}
}

// orders returns the decree and the rotation that wait. The decree is first, so
// that validators outrank a stolen key.
func (p *Pool) orders() (txs []*Tx) {
	for _, tx := range []*Tx{p.decree, p.rotate} {
		if tx != nil {
			txs = append(txs, tx)
		}
	}
	return txs
}

// Len returns how many transactions wait, by [Lane]. Chunks do not wait here.
func (p *Pool) Len() [Lanes]int {
	return [Lanes]int{
		GameLane:     p.game.Len(),
		OrdinaryLane: len(p.orders()) + len(p.payouts.waiting) + len(p.paying.waiting),
	}
}

// Urgent is [game.Pool.Urgent].
func (p *Pool) Urgent() bool { return p.game.Urgent(p.s.game) }

func errPoolFull(what string, count, size int) error {
	return fmt.Errorf("%w: %d %s of %d bytes are waiting; send it again after a block", ErrPoolFull, count, what, size)
}
