package ledger

import (
	"cmp"
	"fmt"
	"slices"
)

// Bounds of a pool. The game's are in its own package.
const (
	// PoolBlocks is how many full blocks of chunks a validator keeps, by bytes. A pool
	// keeps that many ordinary lanes of large inbox transactions.
	PoolBlocks = 4
	// MaxPooledChunks is how far past the last chunk taken a validator looks.
	MaxPooledChunks = 4096
	// MaxPooledPayouts is enough for 131,072 withdrawals.
	MaxPooledPayouts = 256
	// MaxPooledPaying bounds the waiting sends and inbox transactions.
	MaxPooledPaying = 2048
	// MaxPooledPerSigner bounds those of one key.
	MaxPooledPerSigner = 256
)

// payoutQueue keeps payouts under the last final root, none inside another.
type payoutQueue struct {
	s       *State
	waiting []*Tx // by their first withdrawal, and so by their last
}

func payoutOf(tx *Tx) *Payout { return tx.Body.(*Payout) }

func (q *payoutQueue) covers(a, b *Payout) bool {
	return a.First <= max(b.First, q.s.paid) && a.end() >= b.end()
}

func (q *payoutQueue) add(tx *Tx) error {
	b := payoutOf(tx)
	if err := q.s.checkPayout(b, q.s.paid); err != nil {
		return err
	}
	if slices.ContainsFunc(q.waiting, func(old *Tx) bool { return q.covers(payoutOf(old), b) }) {
		return nil // the same withdrawals will be paid, and who signs for that is of no account
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(old *Tx) bool {
		covered := q.covers(b, payoutOf(old))
		if covered {
			q.s.pooled.forget(old)
		}
		return covered
	})
	at, _ := slices.BinarySearchFunc(q.waiting, b.First, func(tx *Tx, n uint64) int { return cmp.Compare(payoutOf(tx).First, n) })
	q.waiting = slices.Insert(q.waiting, at, tx)
	q.s.pooled.keep(tx)
	if len(q.waiting) <= MaxPooledPayouts {
		return nil
	}
	// Payouts are free, so runs that each start one later than the last could fill the queue. They go before the latest.
	if spare := q.spare(); spare >= 0 {
		q.drop(spare)
	} else if q.drop(MaxPooledPayouts); at == MaxPooledPayouts {
		return fmt.Errorf("%w: %d earlier payouts are waiting; send it again after a block", ErrPoolFull, at)
	}
	return nil
}

func (q *payoutQueue) drop(at int) {
	q.s.pooled.forget(q.waiting[at])
	q.waiting = slices.Delete(q.waiting, at, at+1)
}

// spare returns the place of a payout that the run covers without using it, or -1.
func (q *payoutQueue) spare() int {
	for i, tx := range q.run() {
		if q.waiting[i] != tx {
			return i
		}
	}
	return -1
}

// run returns the fewest payouts that move the cursor furthest.
func (q *payoutQueue) run() (txs []*Tx) {
	paid := q.s.paid
	for i, tx := range q.waiting {
		if payoutOf(tx).First > paid {
			break
		}
		if i+1 == len(q.waiting) || payoutOf(q.waiting[i+1]).First > paid {
			txs, paid = append(txs, tx), payoutOf(tx).end()
		}
	}
	return txs
}
