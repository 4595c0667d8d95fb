package ledger

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
)

const (
	// ChangeBlocks is the fewest blocks between two decrees that change the validators, unless the window is shorter.
	// Each costs a dispute's moves a few blocks, and a newcomer must have time to fetch what the last one's set signed for.
	ChangeBlocks = 300
	// LeastValidators is the fewest that a chain may shrink to, outside a devnet.
	LeastValidators = 5
)

// Change is the part of a decree that adds, removes or replaces one validator. The next block begins an era.
type Change struct {
	Chain      frame.ChainID
	Number     uint64      // of the new era
	Parent     merkle.Hash // the ID of the era that votes
	Validators era.Set
}

// DraftChange returns the change from the validators in force to next.
func (s *State) DraftChange(next era.Set) Change {
	now := s.Era()
	return Change{Chain: s.id, Number: now.Number + 1, Parent: now.ID, Validators: next}
}

func (c Change) appendTo(dst []byte) []byte {
	dst = append(appendU64(append(dst, c.Chain[:]...), c.Number), c.Parent[:]...)
	dst = appendCount(dst, len(c.Validators))
	for _, key := range c.Validators {
		dst = append(dst, key[:]...)
	}
	return dst
}

func (r *reader) change() (c Change) {
	r.read(c.Chain[:])
	c.Number, c.Parent = r.u64(), r.hash()
	for range r.count(len(Address{})) {
		c.Validators = append(c.Validators, r.address())
	}
	return c
}

// Act returns the act that a decree of [ChangeValidators] stands for. Its votes are that act's, so a reader
// who has no blocks can check them. Its nonce ties them to the decree's serial, last block and signing id.
func (b *Decree) Act(signingID frame.ChainID) era.Act {
	c := b.Change
	a := era.Act{Kind: era.Change, Chain: c.Chain, Number: c.Number, Parent: c.Parent, Nonce: merkle.Leaf(b.ballot(signingID)), Validators: c.Validators}
	for _, vote := range b.Votes {
		a.Votes = append(a.Votes, era.Vote{Validator: vote.Validator, Signature: vote.Signature})
	}
	return a
}

// CheckChange says why the next block could not take a change, whoever voted for it.
func (s *State) CheckChange(c Change) error {
	now := s.Era()
	if !s.renewed() {
		return fmt.Errorf("%w: upgrade the rules to edition 2 first, since a change of validators would stop nodes of earlier releases without notice", ErrNotice)
	}
	act := (&Decree{Action: ChangeValidators, Change: c}).Act(now.SigningID)
	if err := act.CheckDraft(now); err != nil {
		return errOfAct(err)
	}
	if from := s.NextChange(); s.height+1 < from {
		return fmt.Errorf("%w: the validators changed in block %d, and can next change in block %d", ErrGap, now.First-1, from)
	}
	return s.checkSet(c.Validators, now.Validators)
}

// NextChange returns the first block that may take a decree of [ChangeValidators].
func (s *State) NextChange() uint64 {
	now := s.Era()
	if now.Kind != era.Change {
		return now.First
	}
	return now.First - 1 + min(ChangeBlocks, s.game.Params().Window)
}

// checkSet says why the chain could not run with the validators next, who follow old.
func (s *State) checkSet(next, old era.Set) error {
	if len(next) < min(LeastValidators, len(old)) && !s.genesis.Devnet {
		return fmt.Errorf("%w: it leaves %d validators, and outside a devnet there must be %d", ErrTerms, len(next), LeastValidators)
	}
	if err := s.Terms().CheckValidators(len(next)); err != nil {
		return fmt.Errorf("%w: amend the game first, since with %d validators: %w", ErrTerms, len(next), err)
	}
	pending := cmp.Or(s.amendment, s.hold.Amendment)
	if pending == nil {
		return nil
	}
	if err := pending.CheckValidators(len(next)); err != nil {
		return fmt.Errorf("%w: cancel or replace the pending amendment first, since with %d validators: %w", ErrTerms, len(next), err)
	}
	return nil
}

// errOfAct gives a refusal of package era the ledger's name for it.
func errOfAct(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, era.ErrVotes):
		return fmt.Errorf("%w: %w", ErrQuorum, err)
	case errors.Is(err, era.ErrMalformed):
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return fmt.Errorf("%w: %w", ErrStale, err)
}
