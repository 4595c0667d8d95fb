package ledger

import (
	"fmt"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
)

// MaxPayoutCells is the most withdrawals in one payout.
const MaxPayoutCells = 512

// Payout proves a run of withdrawals, and the ledger pays those that it has not
// yet paid. Any key may sign one. It has no fee and no sequence number: it is
// valid only if it pays something, and each withdrawal has paid a fee already.
type Payout struct {
	Root  merkle.Hash  // the last final root
	First uint64       // the number of the first withdrawal, from 0
	Cells []state.Cell // the outbox's cells from First on; the last is not empty
	Proof []merkle.Hash
}

// Kind implements [Body].
func (*Payout) Kind() Kind { return KindPayout }

func (b *Payout) end() uint64 { return b.First + uint64(len(b.Cells)) }

func (b *Payout) appendTo(dst []byte) []byte {
	dst = appendCount(appendU64(append(dst, b.Root[:]...), b.First), len(b.Cells))
	for i := range b.Cells {
		dst = append(dst, b.Cells[i][:]...)
	}
	return appendHashes(dst, b.Proof)
}

func decodePayout(r *reader) (Body, error) {
	b := &Payout{Root: r.hash(), First: r.u64(), Cells: make([]state.Cell, r.count(state.CellBytes))}
	for i := range b.Cells {
		r.read(b.Cells[i][:])
	}
	b.Proof = r.hashes()
	switch err := r.done(); {
	case err != nil:
		return nil, err
	case len(b.Cells) > MaxPayoutCells:
		return nil, fmt.Errorf("%w: a payout of %d withdrawals, with a limit of %d", ErrTooLarge, len(b.Cells), MaxPayoutCells)
	case len(b.Cells) == 0 || b.Cells[len(b.Cells)-1] == state.Cell{}:
		// Otherwise the cursor could pass withdrawals that are yet to be made.
		return nil, fmt.Errorf("%w: a payout must end with a withdrawal, and not with an empty cell", ErrMalformed)
	case b.First >= 1<<state.RegionBits || !state.VerifyRange(b.Root, state.Outbox+state.Index(b.First), b.Cells, b.Proof):
		return nil, fmt.Errorf("%w: %d withdrawals from number %d under %s", ErrProof, len(b.Cells), b.First, b.Root.Short())
	}
	return b, nil
}

// checkPayout says whether b could pay something once the cursor reaches it.
func (s *State) checkPayout(b *Payout, paid uint64) error {
	if b.end() <= paid {
		return fmt.Errorf("%w: the first %d withdrawals are paid", ErrStale, paid)
	}
	if final := s.Final(); b.Root != final.Root {
		return fmt.Errorf("%w: the proof is under %s, and batch %d is final with %s",
			ErrNotFinal, b.Root.Short(), final.Batch, final.Root.Short())
	}
	return nil
}

// Payment is one withdrawal that the ledger has settled.
type Payment struct {
	Number uint64
	frame.Withdrawal
	// Void is set if nothing was paid: the cell was no withdrawal, or escrow did
	// not cover it. Only a wrong final root holds such a cell. The cursor moves
	// on all the same, or that cell would block all later withdrawals for ever.
	Void bool
	Sold *Deed // if it was; the buyer is then paid in place of the payee
}

func (s *State) pay(b *Payout, e *Effects) {
	for ; s.paid < b.end(); s.paid++ {
		w, ok := frame.DecodeWithdrawal(b.Cells[s.paid-b.First])
		payment, to := Payment{Number: s.paid, Withdrawal: w}, Address(w.To)
		if ok {
			payment.Sold = s.redeem(s.paid, w)
		}
		if payment.Sold != nil {
			to = payment.Sold.Buyer
		}
		covered := ok && int(w.Asset) < len(s.escrow) && w.Amount <= s.escrow[w.Asset].Held
		if covered {
			escrow := &s.escrow[w.Asset]
			escrow.Held -= w.Amount
			escrow.Paid = addCapped(escrow.Paid, w.Amount)
			s.bank.credit(holding{to, w.Asset}, w.Amount)
		}
		payment.Void = !covered
		e.Payments = append(e.Payments, payment)
	}
	if s.sized && state.NothingFollows(state.Outbox+state.Index(b.First), len(b.Cells), b.Proof) {
		s.sold.settled = s.finalBatch.Height
	}
}
