package ledger

import (
	"cmp"
	"fmt"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// plan is a block in the making. It checks each transaction against the state
// and those before it, and changes nothing. What it takes, commit can carry out.
type plan struct {
	s      *State
	height uint64
	txs    []*Tx
	packing

	money spending
	draft *game.Draft

	chunks    uint64
	lastChunk merkle.Hash
	load      Load   // of the chunks, and of the room kept for the inbox
	placeable uint64 // the last inbox item that this room holds
	intake    intake
	userItems int
	rationed  bool
	openings  uint64

	caps       Load
	chunkBytes int // the most

	paid, paidBefore   uint64
	sales              int
	rotations, decrees uint64
	lists              bool
	issued             map[uint16]uint64

	opens              *era.Era // if the block holds an act, or changes the validators
	paused, backlogged bool     // before the block
	hasClock           bool     // likewise
}

func (s *State) newPlan() *plan {
	p := &plan{
		s: s, height: s.height + 1,
		chunks: s.chunks, lastChunk: s.lastChunk,
		paid: s.paid, paidBefore: s.paid, hasClock: s.HasClock(), rotations: s.rotations, decrees: s.decrees, issued: map[uint16]uint64{},
		paused: s.Paused(), backlogged: s.Backlogged(), rationed: s.keepsInboxOpen() && s.rationed(),
	}
	p.caps, p.chunkBytes = s.NextCaps()
	p.placeable, p.load = s.inbox.front(InboxShare(s.Limits()))
	p.draft = game.NewDraft(s.game, game.Env{Step: s.step, HasFloor: s.Limits().HasFloor(), Balance: func(key game.Key) uint64 {
		h := bond(Address(key))
		return s.bank.balance(h) - p.money.spent[h]
	}})
	p.money = s.newSpending(p.draft.Locked)
	return p
}

// add appends tx to the block, or leaves the plan as it was and says why not.
func (p *plan) add(tx *Tx) error {
	if l := p.s.Limits(); !fits(p.cost(tx), p.room()) {
		return fmt.Errorf("%w: it takes %d transactions and %d bytes", ErrBlockFull, l.BlockTxs, l.BlockBytes)
	}
	if err := p.checkCarriage(tx); err != nil {
		return err
	}
	var err error
	switch b := tx.Body.(type) {
	case *Send, *Reserve:
		err = p.money.pay(tx)
	case *Inbox:
		err = p.addInbox(tx, b)
	case *List:
		err = p.addList(tx, b)
	case *Supply:
		err = p.addSupply(tx, b)
	case *Chunk:
		err = p.addChunk(tx, b)
	case *Purchase:
		err = p.addPurchase(tx, b)
	case *Payout:
		err = p.addPayout(b)
	case *Rotate:
		err = p.addRotate(tx, b)
	case *Decree:
		err = p.addDecree(b)
	case *Play:
		if err = p.s.checkBasis(b.Tx); err == nil {
			err = p.draft.Add(game.Key(tx.Signer), b.Tx)
		}
	}
	if err == nil {
		p.pack(tx)
	}
	return err
}

// checkInbox refuses items that the rules in force cannot read, or that would fall due in an upgrade's pause.
func (s *State) checkInbox(b *Inbox) error {
	if err := s.checkUserItems(b.intake().items, ErrTooLarge); err != nil {
		return err
	}
	for i, forced := range b.Forced {
		switch tx, _ := frame.ParseTx(forced); {
		case tx.Edition > s.Edition():
			return fmt.Errorf("%w: forced transaction %d needs edition %d of the rules, and this chain runs %d",
				ErrMalformed, i, tx.Edition, s.Edition())
		case tx.Edition >= frame.ControlsEdition && tx.Edition > retired.Edition(s.judge()): // challengers of the earlier release must be able to decode the block
			return fmt.Errorf("%w: forced transaction %d needs edition %d of the rules, which the inbox takes once the batches from before that upgrade are final",
				ErrPaused, i, tx.Edition)
		}
	}
	if s.AwaitsSkip() && b.takesNumbers() {
		return s.errAwaitsSkip()
	}
	return s.checkInboxOpen(s.InboxBacklogged())
}

func (s *State) checkUserItems(count int, refusal error) error {
	if most := s.Terms().UserItems(); count > most {
		return fmt.Errorf("%w: %d deposits and forced transactions, and a block takes %d", refusal, count, most)
	}
	return nil
}

func (s *State) checkInboxOpen(backlogged bool) error {
	return s.checkData(s.height+1+s.Limits().InboxBlocks, backlogged)
}

func (p *plan) addInbox(tx *Tx, b *Inbox) error {
	if err := p.s.checkInbox(b); err != nil {
		return err
	}
	if err := p.s.checkPace(p.openings+b.openings(), ErrBlockFull); err != nil {
		return err
	}
	in := b.intake()
	if err := p.s.checkUserItems(p.userItems+in.items, ErrBlockFull); err != nil {
		return err
	}
	if p.rationed && p.userItems+in.items > rationedItems {
		return p.s.errRationed()
	}
	if err := p.payIntake(tx, in); err != nil {
		return err
	}
	p.openings += b.openings()
	p.userItems += in.items
	return nil
}

func (p *plan) payIntake(tx *Tx, in intake) error {
	total := p.intake.plus(in)
	if !total.within(p.s.Limits()) {
		return fmt.Errorf("%w: the inbox can take no more in it", ErrBlockFull)
	}
	if err := p.money.pay(tx); err != nil {
		return err
	}
	p.intake = total
	return nil
}

func (s *State) checkOperator(signer Address) error {
	if signer != s.operator {
		return errNotOperator(s.operator, signer)
	}
	return nil
}

func errNotOperator(operator, signer Address) error {
	return fmt.Errorf("%w: it is %s, and the signer is %s", ErrNotOperator, operator.Short(), signer.Short())
}

func checkLink(c *Chunk, last merkle.Hash) error {
	if c.Prev != last {
		return fmt.Errorf("%w: chunk %d names %s, and the last is %s", ErrBrokenLink, c.Number, c.Prev.Short(), last.Short())
	}
	return nil
}

func (p *plan) addChunk(tx *Tx, c *Chunk) error {
	if p.s.AwaitsSkip() {
		return p.s.errAwaitsSkip()
	}
	if err := cmp.Or(p.s.checkData(p.height, p.s.Backlogged()), p.s.checkNotice()); err != nil {
		return err
	}
	if err := cmp.Or(p.s.checkOperator(tx.Signer), checkTurn("chunk", c.Number, p.chunks+1), checkLink(c, p.lastChunk)); err != nil {
		return err
	}
	// Decode has checked this too, but perhaps before an amendment.
	if limit := ChunkLimit(p.s.Limits()); !tx.chunk.load.Within(limit) {
		return fmt.Errorf("%w: chunk %d passes the limit of %v", ErrTooLarge, c.Number, limit)
	}
	load := p.load.Plus(tx.chunk.load)
	if !load.Within(p.caps) || p.lanes[DataLane].Bytes+tx.Size() > p.chunkBytes {
		return fmt.Errorf("%w: it places at most %v, in %d bytes", ErrBlockFull, p.caps, p.chunkBytes)
	}
	p.chunks, p.lastChunk, p.load = c.Number, tx.chunk.hash, load
	return nil
}

func (p *plan) addPayout(b *Payout) error {
	if err := p.s.checkPayout(b, p.paid); err != nil {
		return err
	}
	if b.First > p.paid {
		return checkTurn("withdrawal", b.First, p.paid)
	}
	p.paid = b.end()
	return nil
}

func (p *plan) addRotate(tx *Tx, b *Rotate) error {
	// One to a block, and none after a decree that has replaced its signer.
	if p.rotations != p.s.rotations {
		return fmt.Errorf("%w: this block has replaced the operator's key", ErrStale)
	}
	if err := cmp.Or(checkTurn("rotation", b.Serial, p.rotations), p.s.checkOperator(tx.Signer)); err != nil {
		return err
	}
	p.rotations++
	return nil
}

func (p *plan) addDecree(b *Decree) error {
	if err := checkTurn("decree", b.Serial, p.decrees); err != nil {
		return err
	}
	if err := cmp.Or(p.s.checkKnown(b), p.s.checkOrder(b, p.height)); err != nil {
		return err
	}
	// Each decree is checked against the state before the block, and an amendment and a change must each pass under the other.
	if p.opens != nil || b.Action == ChangeValidators && p.decrees != p.s.decrees {
		return fmt.Errorf("%w: a change of validators is its block's only decree", ErrBlockFull)
	}
	if b.Action == ChangeValidators {
		act := b.Act(p.s.SigningID())
		p.opens = new(act.Opens(p.s.Era()))
		p.opens.First = p.height + 1
	}
	if p.decrees = b.nextSerial(p.height); b.Action == SetOperator {
		p.rotations++
	}
	return nil
}
