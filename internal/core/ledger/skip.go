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

// Lost blocks may have opened accounts, and people go on paying to those numbers. Nothing need remember
// those blocks, their decrees or an earlier restore, so only the clock can tell which numbers are unused.
//
// A chain that was never restored stays below [exchange.MaxAccounts]. The numbers above that are shared out over
// time, one for every 400 ms since the genesis, and a restore skips to the number of its act's date. From then on the
// ledger takes one deposit to a key for each second's blocks, and the rules one open_account. So no history
// overtakes the clock. One that is restored at noon has used at most 7,200 numbers by one, when a second restore begins 9,000 on.
//
// Only edition 2 can skip. A chain that is restored under earlier rules opens no account until it has been upgraded.

const (
	skippingEdition = 2
	// numberMillis makes the numbers last for 51 years, and lets blocks come a quarter faster than they should.
	numberMillis = 400
	// skewNumbers are two days'. No validator signs an act while its clock is over a day behind an earlier one.
	skewNumbers = 2 * 86_400_000 / numberMillis
)

// skip is what the state keeps of its last restore. It is zero on a chain that has had none.
type skip struct {
	To       uint64 `json:"to"`
	Height   uint64 `json:"height"`
	Deposits uint64 `json:"deposits,omitempty"` // to a key, since then
}

func (k *skip) count(b *Inbox) {
	if k.To != 0 {
		k.Deposits += b.openings()
	}
}

// FirstAccount returns the account number that the last restore skipped to, or 0.
func (s *State) FirstAccount() uint64 { return s.skip.To }

// numberAt returns the account number of a date, which is in milliseconds.
func (s *State) numberAt(date uint64) uint64 {
	founded := uint64(s.genesis.Created.UnixMilli())
	return exchange.MaxAccounts + (max(date, founded)-founded)/numberMillis + 1
}

// SkipOf returns the first number that a run's restore gives out, if it is signed at a date.
func (s *State) SkipOf(run []era.Act, date uint64) uint64 {
	var known uint64
	if s.skip.To != 0 {
		known = s.skip.To + s.skip.Deposits + s.secondsRestored(s.height)
	}
	for _, lost := range run[:len(run)-1] {
		if lost.Kind == era.Restore {
			known = pastKnown(s.numberAt(lost.Date()), known)
		}
	}
	// Once the numbers have run out the chain opens no more accounts, but it can still be restored.
	return min(pastKnown(s.numberAt(date), known), exchange.MaxAccountNumber)
}

// pastKnown returns a clock's number, unless one that has been given out shows that the clocks have gone back.
func pastKnown(number, known uint64) uint64 {
	if number < known {
		return known + skewNumbers
	}
	return number
}

// secondsRestored returns the time that the blocks since the last restore should take, through one at height.
func (s *State) secondsRestored(height uint64) uint64 {
	return (height - s.skip.Height) * uint64(s.genesis.BlockTime().Milliseconds()) / 1000
}

// openings counts the deposits that could open an account.
func (b *Inbox) openings() (count uint64) {
	for _, d := range b.Deposits {
		if d.Account == frame.NewAccount {
			count++
		}
	}
	return count
}

// checkPace returns a refusal if the next block cannot take that many deposits to a key.
// The rules could only refund such a deposit, a window later, so the ledger keeps this pace itself.
func (s *State) checkPace(openings uint64, refusal error) error {
	if s.skip.To != 0 && s.skip.Deposits+openings > s.secondsRestored(s.height+1) {
		return fmt.Errorf("%w: a restored ledger takes one deposit to a key for each second since; send it again later", refusal)
	}
	return nil
}

// checkPace keeps out what the next block could not take, which would otherwise hold its place in the queue for nothing.
func (q *payingQueue) checkPace(b *Inbox) error {
	openings := b.openings()
	if openings == 0 || q.s.skip.To == 0 {
		return nil
	}
	for _, tx := range q.waiting {
		if waiting, ok := tx.Body.(*Inbox); ok {
			openings += waiting.openings()
		}
	}
	return q.s.checkPace(openings, ErrPoolFull)
}

// AwaitsSkip reports whether the chain has been restored under rules that cannot skip the lost numbers. Until
// its upgrade it takes no chunk, and the inbox takes nothing that opens an account.
func (s *State) AwaitsSkip() bool { return s.skip.To != 0 && s.Edition() < skippingEdition }

func (s *State) errAwaitsSkip() error {
	return fmt.Errorf("%w: after a restore, it goes on once edition %d of the rules has skipped the lost accounts' numbers", ErrPaused, skippingEdition)
}

// takesNumbers reports whether the items could open an account.
func (b *Inbox) takesNumbers() bool {
	for _, forced := range b.Forced {
		tx, _ := frame.ParseTx(forced)
		var op frame.Op
		for ops := tx.OpReader(); ops.Next(&op); {
			if op.Kind == frame.OpenAccount {
				return true
			}
		}
	}
	return b.openings() > 0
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
// else that signs the old id. Deposits to a key go back to their senders, since there is no number for them yet.
func (s *State) requeue(e *Effects) {
	waiting := s.inbox.waiting
	s.inbox = inbox{placed: s.inbox.placed, placedDigest: s.inbox.placedDigest, marked: s.inbox.placed}
	for len(waiting) > 0 && waiting[0].Kind == frame.Upgrade {
		s.queueOwn(waiting[0].Due+1, waiting[0].Bytes, e)
		waiting = waiting[1:]
	}
	var kept []InboxItem
	for _, item := range waiting {
		if item.Kind == frame.Listing { // the catalog has it already
			kept = append(kept, item)
		}
		var d frame.DepositItem
		if item.Kind != frame.Deposit || !d.Decode(item.Bytes) {
			continue
		}
		if d.Account == frame.NewAccount {
			s.undoDeposit(d)
			continue
		}
		kept = append(kept, item)
	}
	if len(kept) > 0 || !s.Paused() {
		s.queueReopening(e)
	}
	s.queueRevocations(e)
	for _, item := range kept {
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
