package ledger

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// Act restarts a stopped ledger in a new era. It is alone in that era's first block, since it
// changes who signs and what. Nobody signs the transaction, and no pool takes it.
type Act struct {
	// Run ends with the act itself. Any before it opened eras that have no block.
	Run []era.Act
}

// Kind implements [Body].
func (*Act) Kind() Kind { return KindAct }

func (b *Act) appendTo(dst []byte) []byte { return append(dst, era.Encode(b.Run)...) }

// Last returns the act that opens the era.
func (b *Act) Last() *era.Act { return &b.Run[len(b.Run)-1] }

// ActTx returns the one transaction of an act's block.
func ActTx(run []era.Act) []byte { return (&Act{run}).appendTo([]byte{byte(KindAct)}) }

// ActsOf returns the run of acts that a block holds, if it is an act's block. It checks no vote.
func ActsOf(txs [][]byte) ([]era.Act, bool) {
	if len(txs) != 1 || len(txs[0]) == 0 || Kind(txs[0][0]) != KindAct {
		return nil, false
	}
	run, err := era.Decode(txs[0][1:])
	return run, err == nil && len(run) > 0
}

// DraftAct returns a run that ends with an act, which keeps every block so far, the newest validators and the posting key.
// The last block has that hash. Known are the acts of all the eras that anyone has seen: see [era.List.Acts].
func (s *State) DraftAct(kind era.Kind, number uint64, nonce, block merkle.Hash, known []era.Act) ([]era.Act, error) {
	run := slices.Clone(s.unproved())
	for _, a := range known {
		if a.Number > s.Era().Number {
			run = append(run, a)
		}
	}
	run = append(run, era.Act{
		Kind: kind, Chain: s.id, Number: number, Nonce: nonce, Operator: s.operator,
		Cut: era.Cut{Height: s.height, Block: block, State: s.Hash()},
	})
	from, err := s.Era().Signers(run)
	if err != nil {
		return nil, errOfAct(err)
	}
	draft := &run[len(run)-1]
	draft.Parent, draft.Validators = from.ID, slices.Clone(from.Validators)
	return run, nil
}

// unproved returns the decree's act that opened the era, if that has had no block. Readers then know nothing of it.
func (s *State) unproved() []era.Act {
	if s.Era().First > s.height {
		return s.acts
	}
	return nil
}

// CheckAct says why the next block could not hold a run, whoever voted for its last act.
func (s *State) CheckAct(run []era.Act) error {
	from, err := s.Era().Signers(run)
	if err != nil {
		return errOfAct(err)
	}
	a := &run[len(run)-1]
	if err := a.CheckDraft(from); err != nil {
		return errOfAct(err)
	}
	switch unproved := s.unproved(); {
	case a.Kind == era.Change:
		return fmt.Errorf("%w: only a decree changes the validators of a running ledger", ErrMalformed)
	case a.EndsRights() && !s.CarriesRevocations():
		return fmt.Errorf("%w: an act can revoke keys only from edition %d of the rules", ErrMalformed, frame.EndStateEdition)
	case a.Cut.Height != s.height || a.Cut.State != s.Hash():
		return fmt.Errorf("%w: the act follows block %d with state %s, and this is block %d with %s",
			ErrOtherHistory, a.Cut.Height, a.Cut.State.Short(), s.height, s.Hash().Short())
	case !slices.Equal(era.Encode(run[:s.countKnown(run)]), era.Encode(unproved)):
		return fmt.Errorf("%w: the act must come after those of the eras that have no block, and after no other", ErrMalformed)
	}
	if err := s.checkSet(a.Validators, from.Validators); err != nil {
		return err
	}
	return s.checkMove(a)
}

// countKnown returns how many acts at the start of a run the state is already past.
func (s *State) countKnown(run []era.Act) int {
	return slices.IndexFunc(run, func(a era.Act) bool { return a.Number > s.Era().Number })
}

func (s *State) planAct(raw []byte, run []era.Act) (*plan, error) {
	if err := s.CheckAct(run); err != nil {
		return nil, err
	}
	opened, err := s.Era().Follow(run)
	if err != nil {
		return nil, errOfAct(err)
	}
	p := s.newPlan()
	p.opens = &opened
	if p.restores() {
		p.placeable = s.inbox.placed // what waits must come after the skip
	}
	p.pack(&Tx{Raw: raw, ID: sha256.Sum256(raw), Body: &Act{run}})
	return p, nil
}

// acts reports whether the block holds an act.
func (p *plan) acts() bool { return p.opens != nil && p.opens.Kind != era.Change }

func (p *plan) restores() bool { return p.opens != nil && p.opens.Kind == era.Restore }

func (s *State) commitAct(b *Act, e *Effects) {
	a := b.Last()
	s.acts = b.Run
	if a.Operator != s.operator {
		s.setOperator(a.Operator)
	}
	if a.Kind == era.Restore {
		s.skip = skip{To: s.SkipOf(b.Run, a.Date()), Height: e.Height}
		s.settle(s.game.Void(), e)
		s.vacate(a.Vacated)
	}
	s.move(a, e)
}

// beginEra ends the block that opens an era, or the decree's block before it.
func (s *State) beginEra(opened era.Era) {
	s.era.Store(&opened)
	encoded := era.Encode(s.acts)
	s.actsHash, s.actsSize = merkle.Leaf(encoded), len(encoded)
	s.game.Unsettle()
}

// renewed reports whether the rules that came with edition 2 are in force. A node of
// an earlier release can pass neither that upgrade nor an act, and must agree on every block before.
func (s *State) renewed() bool { return s.Edition() >= 2 || s.Era().Number > 0 }

// signing says that the batches through a number were sealed under a signing id that has since been replaced.
type signing struct {
	Through uint64        `json:"through"`
	ID      frame.ChainID `json:"id"`
}

// records returns the last final batch, unless that is the opening state, and the undecided ones.
func (s *State) records() (all []*Batch) {
	if s.finalBatch.Number > 0 {
		all = append(all, &s.finalBatch)
	}
	for i := range s.sealed {
		all = append(all, &s.sealed[i])
	}
	return all
}

func (s *State) earlierSignings() (earlier []signing) {
	for _, b := range s.records() {
		switch n := len(earlier); {
		case b.Chain == s.SigningID():
		case n > 0 && earlier[n-1].ID == b.Chain:
			earlier[n-1].Through = b.Number
		default:
			earlier = append(earlier, signing{b.Number, b.Chain})
		}
	}
	return earlier
}

// completeRecords fills in what a batch's encoding leaves to the rest of the state.
func (s *State) completeRecords(earlier []signing) {
	for _, b := range s.records() {
		b.Chain, b.Image = s.SigningID(), s.image
		if b.Number <= s.hold.Through {
			b.Image = s.hold.Image
		}
		if at := slices.IndexFunc(earlier, func(e signing) bool { return e.Through >= b.Number }); at >= 0 {
			b.Chain = earlier[at].ID
		}
	}
	s.finalBatch.Image = merkle.Hash{}
}
