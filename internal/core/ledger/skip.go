package ledger

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// Lost blocks may have opened accounts, and people go on paying to those numbers. So after a restore the rules
// count on from a number that the lost blocks had no room to reach. Only edition 2 can skip. A chain
// that is restored under earlier rules opens no account and adds no key until it has been upgraded.

const skippingEdition = 2

// leastSkip returns the first number that is past the rooms of all the run's lost eras, and of this one.
func (s *State) leastSkip(run []era.Act) uint64 {
	last := s.skip
	for _, lost := range run[:len(run)-1] {
		last = max(last, lost.Skip)
	}
	return s.SkipPast(last)
}

// SkipPast returns the first number that an era cannot have reached, if it skipped to last.
func (s *State) SkipPast(last uint64) uint64 {
	return exchange.NumberPast(last, s.genesis.Opening.Accounts, s.largestRoom())
}

// largestRoom counts a pending amendment, which may have taken effect in the lost blocks. Room only rises.
func (s *State) largestRoom() exchange.Room {
	if s.amendment != nil {
		return s.genesis.RoomUnder(s.amendment.Terms)
	}
	return s.Room()
}

func (s *State) checkSkip(run []era.Act) error {
	a := &run[len(run)-1]
	if a.Kind != era.Restore {
		return nil
	}
	// Once the numbers have run out the chain opens no more accounts, but it can still be restored.
	if least := s.leastSkip(run); a.Skip < least || a.Skip > max(least, exchange.MaxAccounts) {
		return fmt.Errorf("%w: the act skips to account number %d, and must skip to %d or more, within %d",
			ErrTerms, a.Skip, least, max(least, exchange.MaxAccounts))
	}
	return nil
}

// AwaitsSkip reports whether the chain has been restored under rules that cannot skip the lost numbers. Until
// its upgrade it takes no chunk, and the inbox takes nothing that opens an account or adds a key.
func (s *State) AwaitsSkip() bool { return s.skip != 0 && s.Edition() < skippingEdition }

func (s *State) errAwaitsSkip() error {
	return fmt.Errorf("%w: after a restore, it goes on once edition %d of the rules has skipped the lost accounts' numbers", ErrPaused, skippingEdition)
}

// takesNumbers reports whether the items could open an account or add a key.
func (b *Inbox) takesNumbers() bool {
	for _, forced := range b.Forced {
		tx, _ := frame.ParseTx(forced)
		var op frame.Op
		for ops := tx.OpReader(); ops.Next(&op); {
			if op.Kind == frame.OpenAccount || op.Kind == frame.AddKey {
				return true
			}
		}
	}
	return slices.ContainsFunc(b.Deposits, func(d Deposit) bool { return d.Account == frame.NewAccount })
}

// scheduleSkip gives a chain that awaits its skip the upgrade that ends the wait, with the usual notice.
func (s *State) scheduleSkip() {
	if !s.AwaitsSkip() || s.upgrade != nil || s.Edition() != skippingEdition-1 {
		return
	}
	images := slices.SortedFunc(maps.Keys(s.machines), func(a, b merkle.Hash) int { return bytes.Compare(a[:], b[:]) })
	at := slices.IndexFunc(images, func(image merkle.Hash) bool { return retired.Edition(image) == skippingEdition })
	if at >= 0 {
		s.upgrade = &Upgrade{Image: images[at], Height: s.height + 2*s.game.Params().Window}
	}
}

// requeue rebuilds the inbox after a restore, whose own block has placed nothing. Forced transactions are void, like all
// else that signs the old id. Deposits go behind the ledger's frame, so that none opens an account under a lost number.
func (s *State) requeue(e *Effects) {
	waiting := s.inbox.waiting
	s.inbox = inbox{placed: s.inbox.placed, placedDigest: s.inbox.placedDigest, marked: s.inbox.placed}
	for len(waiting) > 0 && waiting[0].Kind == frame.Upgrade {
		s.queueOwn(waiting[0].Due+1, waiting[0].Bytes, e)
		waiting = waiting[1:]
	}
	var deposits []InboxItem
	for _, item := range waiting {
		var d frame.DepositItem
		if item.Kind != frame.Deposit || !d.Decode(item.Bytes) {
			continue
		}
		if s.AwaitsSkip() && d.Account == frame.NewAccount {
			s.undoDeposit(d)
			continue
		}
		deposits = append(deposits, item)
	}
	if len(deposits) > 0 || !s.Paused() {
		s.queueReopening(e)
	}
	for _, item := range deposits {
		e.Inbox = append(e.Inbox, s.inbox.add(max(item.Due+1, s.inbox.lastDue()), item.Kind, item.Bytes))
	}
}

// undoDeposit gives back a deposit that has not been placed. Only a false final root can have left escrow too little.
func (s *State) undoDeposit(d frame.DepositItem) {
	escrow := &s.escrow[d.Asset]
	amount := min(d.Amount, escrow.Held)
	escrow.Held -= amount
	escrow.Paid = addCapped(escrow.Paid, amount)
	s.bank.credit(holding{d.Refund, d.Asset}, amount)
}
