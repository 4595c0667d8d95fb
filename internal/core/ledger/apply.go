package ledger

import (
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/parallel"
)

// Effects is what one block did. Its bytes point into the block's transactions,
// or into equal ones that were decoded earlier, and must not be changed.
type Effects struct {
	Height uint64
	Txs    []*Tx               // with the moves of each bundle in its place; every one took effect
	Lanes  [Lanes]genesis.Lane // the slots and bytes used, by [Lane]

	SigningID frame.ChainID  // that Frames sign
	Frames    []frame.Placed // in posted order
	Leaves    []merkle.Hash  // of Frames
	Chunks    []TakenChunk
	Inbox     []InboxItem // that joined the inbox
	Sealed    *Batch      // if the block sealed one; Frames are its last

	Game     []game.Event
	Payments []Payment
	Bought   []Bought
	Image    merkle.Hash // the guest image that judged the block's step proofs
	Upgraded bool        // [State.Image] is new from the next block on
	Amended  bool        // [State.Terms] are new from the next block on
	Era      *era.Era    // if the block has changed [State.Era]
}

// TakenChunk says where a chunk's own frames went.
type TakenChunk struct {
	Number     uint64
	Hash       merkle.Hash
	Start, End int // they are Effects.Frames[Start:End]
}

// Apply runs the next block, whose bytes must not change afterwards. It fails,
// and changes nothing, exactly when [State.Validate] would. For a block that
// validators have signed, that means [ErrUnknownImage] or another chain. It also
// needs the data of each of the block's [References], in order.
func (s *State) Apply(txs [][]byte, data ...*Data) (*Effects, error) {
	p, err := s.planBlock(txs)
	if err == nil {
		err = p.attach(data)
	}
	if err != nil {
		return nil, err
	}
	s.proposal = nil
	e := &Effects{Height: p.height, Txs: p.txs, Lanes: p.lanes, Image: s.judge(), SigningID: s.SigningID(), Era: p.opens}
	s.placeFrames(p, e)
	for _, tx := range p.txs {
		s.commit(tx, e)
	}
	s.endBlock(p, e)
	return e, nil
}

func (s *State) commit(tx *Tx, e *Effects) {
	switch b := tx.Body.(type) {
	case *Send:
		s.collect(tx)
		s.bank.credit(holding{b.To, b.Asset}, b.Amount)
	case *Inbox:
		s.collect(tx)
		s.shieldQuotes(b, e)
		s.takeIn(tx.Signer, b, e)
		s.skip.count(b)
	case *Reserve:
		s.collect(tx)
		s.setAside(tx.Signer, b.Amount)
	case *List:
		s.collect(tx)
		s.list(b, e)
	case *Supply:
		s.collect(tx)
		s.supply(tx.Signer, b)
	case *Purchase:
		s.collect(tx)
		s.buy(tx.Signer, b, e)
	case *Payout:
		s.pay(b, e)
	case *Rotate:
		s.setOperator(b.Key)
	case *Decree:
		s.enact(b, e.Height)
	case *Act:
		s.commitAct(b, e)
	case *Play:
		played, err := s.game.Apply(s.Env(), game.Key(tx.Signer), b.Tx)
		if err != nil {
			panic(fmt.Sprintf("chain: the game refused what its draft took: %v", err))
		}
		s.settle(played, e)
	}
}

// placeFrames orders the block's frames. It runs before the block's other
// transactions, so it sees neither their inbox items nor their payouts.
func (s *State) placeFrames(p *plan, e *Effects) {
	var pages [][]merkle.Hash // of each frame; nil for the inbox's
	var height uint64
	if s.Edition() >= 1 {
		height = p.height
	}
	place := func(kind frame.Kind, data []byte, hashes []merkle.Hash, stamp Stamp) {
		placed := frame.Placed{Kind: kind, First: len(e.Frames) == 0, Paid: s.paid, Height: height}
		if p.hasClock {
			placed = s.tag(kind, stamp)
		}
		placed.Bytes = data
		e.Frames, pages = append(e.Frames, placed), append(pages, hashes)
	}
	placeInbox := func(through uint64, stamp Stamp) {
		for s.inbox.placed < min(through, p.placeable) {
			item := s.inbox.waiting[0]
			place(item.Kind, item.Bytes, nil, stamp)
			s.inbox.pop()
			s.posted++
		}
	}
	e.Frames, pages = slices.Grow(e.Frames, p.load.Frames), slices.Grow(pages, p.load.Frames)
	for _, tx := range p.txs {
		c, ok := tx.Body.(*Chunk)
		if !ok {
			continue
		}
		asked, stamp := c.Inbox, Stamp{}
		if p.hasClock {
			asked, stamp = readMarker(c.Inbox, p.height)
		}
		s.inbox.marked = max(s.inbox.marked, min(asked, s.inbox.added()))
		placeInbox(s.inbox.marked, stamp)
		start := len(e.Frames)
		for i, data := range c.Frames {
			place(frame.Sequenced, data, tx.chunk.pages[i], stamp)
		}
		s.posted += uint64(tx.chunk.load.Signatures)
		e.Chunks = append(e.Chunks, TakenChunk{Number: c.Number, Hash: tx.chunk.hash, Start: start, End: len(e.Frames)})
	}
	// Overdue items go last, so that they change no outcome in this block's chunks.
	placeInbox(max(s.inbox.marked, s.inbox.dueBy(p.height)), Stamp{})
	s.chunks, s.lastChunk = p.chunks, p.lastChunk

	e.Leaves = leavesOf(e.Frames, pages)
	for _, leaf := range e.Leaves {
		s.open.Append(leaf)
	}
}

func leavesOf(frames []frame.Placed, pages [][]merkle.Hash) []merkle.Hash {
	const perTask = 256
	leaves := make([]merkle.Hash, len(frames))
	parallel.For((len(frames)+perTask-1)/perTask, func(task int) {
		for i := task * perTask; i < min((task+1)*perTask, len(frames)); i++ {
			if f := frames[i]; pages[i] == nil {
				leaves[i] = f.Leaf()
			} else {
				leaves[i] = f.LeafOf(uint32(len(f.Bytes)), pages[i])
			}
		}
	})
	return leaves
}

func (s *State) endBlock(p *plan, e *Effects) {
	s.height++
	if p.hasClock {
		s.notePayouts(p.paidBefore)
	}
	s.sealBatch(p, e)
	if p.opens != nil {
		s.beginEra(*p.opens)
	}
	s.settle(s.game.EndBlock(), e)
	for s.finalBatch.Number < s.game.Final().Batch {
		s.finalBatch, s.sealed = s.sealed[0], s.sealed[1:]
		s.finalBatch.Image, s.finalBatch.EarlierRoot = merkle.Hash{}, merkle.Hash{}
	}
	s.weigh(e)
	if p.restores() {
		s.requeue(e)
	}
	s.sized = s.renewed() // before the upgrade, since an earlier release runs the block that ends with it, and saves the state
	s.finishDecrees(e)
	s.postponeDecrees()
	s.reopen(p, e)
	s.endHold(e)
	s.endIdleness(e)
	s.scheduleSkip()
	s.sweepDeeds()
	s.rememberBasis()
	s.rehash()
}
