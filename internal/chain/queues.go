package chain

import (
	"cmp"
	"fmt"
	"slices"
)

// Bounds of a pool. The game's are in its own package.
const (
	// PoolBlocks is how many full blocks of chunks a pool keeps, by bytes. It
	// also keeps that many ordinary lanes of sends and inbox transactions.
	PoolBlocks = 4
	// MaxPooledChunks is how far past the last chunk taken a pool looks.
	MaxPooledChunks = 4096
	// MaxPooledPayouts is enough for 131,072 withdrawals.
	MaxPooledPayouts = 256
	// MaxPooledPaying bounds the waiting sends and inbox transactions.
	MaxPooledPaying = 2048
	// MaxPooledPerSigner bounds those of one key.
	MaxPooledPerSigner = 256
)

// chunkQueue keeps chunks in whatever order they arrive, one for each number.
type chunkQueue struct {
	s       *State
	waiting []*Tx // by number
	bytes   int
}

func chunkOf(tx *Tx) *Chunk { return tx.Body.(*Chunk) }

func (q *chunkQueue) add(tx *Tx) error {
	c, next := chunkOf(tx), q.s.chunks+1
	if c.Number < next || c.Number-next >= MaxPooledChunks {
		return checkTurn("chunk", c.Number, next)
	}
	if err := q.s.checkOperator(tx.Signer); err != nil {
		return err
	}
	if c.Number == next {
		if err := checkLink(c, q.s.lastChunk); err != nil {
			return err
		}
	}
	at, found := slices.BinarySearchFunc(q.waiting, c.Number, func(tx *Tx, n uint64) int { return cmp.Compare(chunkOf(tx).Number, n) })
	if found {
		q.drop(at) // only the operator can contradict itself, and its last word counts
	}
	q.waiting, q.bytes = slices.Insert(q.waiting, at, tx), q.bytes+len(tx.Raw)
	q.s.pooled.keep(tx)

	// The latest go first, so the chunk that a block needs next always gets in.
	for q.bytes > PoolBlocks*q.s.genesis.Limits.BlockBytes {
		q.drop(len(q.waiting) - 1)
	}
	if at >= len(q.waiting) {
		return errPoolFull("earlier chunks", len(q.waiting), q.bytes)
	}
	return nil
}

func (q *chunkQueue) drop(at int) {
	q.bytes -= len(q.waiting[at].Raw)
	q.s.pooled.forget(q.waiting[at])
	q.waiting = slices.Delete(q.waiting, at, at+1)
}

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
	if at == MaxPooledPayouts {
		return fmt.Errorf("%w: %d earlier payouts are waiting; send it again after a block", ErrPoolFull, at)
	}
	q.waiting = slices.Insert(q.waiting, at, tx)
	q.s.pooled.keep(tx)
	if len(q.waiting) > MaxPooledPayouts {
		q.s.pooled.forget(q.waiting[MaxPooledPayouts])
		q.waiting = slices.Delete(q.waiting, MaxPooledPayouts, MaxPooledPayouts+1)
	}
	return nil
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

// payingQueue keeps sends and inbox transactions. Each is funded and next in its
// signer's order, so nobody can fill the queue with what will never pay its fee.
type payingQueue struct {
	s       *State
	waiting []*Tx // by arrival
	bytes   int
	money   spending
}

func (q *payingQueue) add(tx *Tx) error {
	sequence, _, _ := charge(tx.Body, q.s.genesis.Fees)
	next, queued := q.s.bank.sequence(tx.Signer), q.money.used[tx.Signer]
	if sequence < next {
		return checkTurn("sequence number", sequence, next)
	}
	if sequence < next+queued {
		return fmt.Errorf("%w: sequence number %d, and the next free one is %d", ErrConflict, sequence, next+queued)
	}
	if tx.Body.Kind() == KindInbox {
		if err := q.s.checkInboxOpen(); err != nil {
			return err
		}
	}
	// Half of the room is kept for signers with nothing waiting.
	count, size := MaxPooledPaying, PoolBlocks*q.s.genesis.Limits.OrdinaryLane.Bytes
	if queued > 0 {
		count, size = count/2, size/2
	}
	if queued == MaxPooledPerSigner || len(q.waiting) >= count || q.bytes+len(tx.Raw) > size {
		return errPoolFull("ordinary transactions", len(q.waiting), q.bytes)
	}
	if err := q.money.pay(tx); err != nil {
		return err
	}
	q.waiting, q.bytes = append(q.waiting, tx), q.bytes+len(tx.Raw)
	q.s.pooled.keep(tx)
	return nil
}

// inTurn returns each signer's first transaction, oldest first, then each one's
// second, and so on. A busy signer delays nobody by more than one transaction.
func (q *payingQueue) inTurn() []*Tx {
	var rounds [][]*Tx
	seen := make(map[Address]int)
	for _, tx := range q.waiting {
		round := seen[tx.Signer]
		if seen[tx.Signer]++; round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[round] = append(rounds[round], tx)
	}
	return slices.Concat(rounds...)
}
