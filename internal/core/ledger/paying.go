package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
)

// priceOf returns what a block full of such transactions would pay: the fee,
// over the largest share that it takes of anything a block can run out of. To
// keep a transaction out, others must pay that much for every block. Only pools
// use it, so nodes need not round alike.
func priceOf(tx *Tx, t genesis.Terms, fees genesis.Fees) float64 {
	l := t.Limits
	share := max(1/float64(l.OrdinaryLane.Slots), float64(len(tx.Raw))/float64(l.OrdinaryLane.Bytes))
	if b, ok := tx.Body.(queued); ok {
		in := b.intake()
		share = max(share, float64(in.items)/float64(l.InboxItems), float64(in.bytes)/float64(l.InboxBytes), float64(in.work)/float64(l.InboxWork))
	}
	if b, ok := tx.Body.(*Inbox); ok {
		share = max(share, float64(b.intake().items)/float64(t.UserItems()))
	}
	if b, ok := tx.Body.(*Purchase); ok {
		share = max(share, float64(len(b.Sales))/BlockSales)
	}
	return float64(bidOf(tx.Body, fees)) / share
}

func byPrice(a, b *Tx) int { return cmp.Compare(b.price, a.price) }

// payingQueue keeps sends and inbox transactions. Each is funded and next in its
// signer's order, so nobody can fill the queue with what will never pay its fee.
type payingQueue struct {
	s       *State
	waiting []*Tx // by arrival
	bytes   int   // of the large ones
	money   spending
	crowded bool // since the last block, a large one has been refused or dropped for want of room
	// bulky are the signers that have had a large one here since then. The new stakes of the
	// overdrawn among them wait a block: see [payingQueue.dropUnfunded].
	bulky, overdrawn map[game.Key]bool
}

func (p *Pool) newPayingQueue() payingQueue {
	return payingQueue{s: p.s, money: p.s.newSpending(p.game.Reserved), bulky: map[game.Key]bool{}, overdrawn: map[game.Key]bool{}}
}

// smallPaying is the size of an inbox transaction with one forced transaction, at most, which is what clients send.
var smallPaying = TxOverhead + len((&Inbox{Forced: [][]byte{make([]byte, frame.MaxTxSize)}}).appendTo(nil))

// room returns the bytes that large transactions may take together.
func (q *payingQueue) room() int { return PoolBlocks * q.s.Limits().OrdinaryLane.Bytes }

// bulk returns what tx takes of the room. Small ones are bounded by their count alone. A bid's signer can void it for
// the price of locking a bond, so a few dozen large bids would otherwise keep every forced exit out for nothing.
func (q *payingQueue) bulk(tx *Tx) int {
	if len(tx.Raw) <= smallPaying {
		return 0
	}
	return len(tx.Raw)
}

func (q *payingQueue) add(tx *Tx) error {
	sequence, _, _ := q.s.charge(tx.Body)
	next, queued := q.s.bank.sequence(tx.Signer), q.money.used[tx.Signer]
	if sequence < next {
		return checkTurn("sequence number", sequence, next)
	}
	if sequence >= next+queued {
		return q.admit(tx)
	}
	// A signer with one transaction waiting may raise its tip.
	at := slices.IndexFunc(q.waiting, func(old *Tx) bool { return old.Signer == tx.Signer })
	old := q.waiting[at]
	if queued > 1 || q.overdrawn[game.Key(tx.Signer)] || tipOf(tx.Body) <= tipOf(old.Body) {
		return fmt.Errorf("%w: sequence number %d, and the next free one is %d", ErrConflict, sequence, next+queued)
	}
	q.drop(at)
	err := q.admit(tx)
	if err != nil {
		_ = q.admit(old) // into the room that it has just left
	}
	return err
}

func (q *payingQueue) admit(tx *Tx) error {
	if err := q.checkOffice(tx); err != nil {
		return err
	}
	if inbox, ok := tx.Body.(*Inbox); ok {
		if err := cmp.Or(q.s.checkInbox(inbox), q.checkPace(inbox), q.checkRation(tx.Signer, inbox)); err != nil {
			return err
		}
	}
	// Half of the room is kept for signers with nothing waiting, and only they may push others out.
	count, size := MaxPooledPaying, q.room()
	queued := q.money.used[tx.Signer]
	if queued > 0 {
		count, size = count/2, size/2
	}
	bulk := q.bulk(tx)
	tooMany, tooLarge := func() bool { return len(q.waiting) >= count }, func() bool { return bulk > 0 && q.bytes+bulk > size }
	cheaper, cheaperBytes := q.under(tx.price)
	q.crowded = q.crowded || tooLarge()
	if queued == MaxPooledPerSigner || tooMany() && (queued > 0 || cheaper == 0) || tooLarge() && (queued > 0 || cheaperBytes < q.bytes+bulk-size) {
		return fmt.Errorf("%w, or with a higher tip", errPoolFull("ordinary transactions", len(q.waiting), q.bytes))
	}
	if err := q.money.pay(tx); err != nil {
		return err
	}
	for tooLarge() {
		q.dropCheapest(slices.DeleteFunc(slices.Clone(q.waiting), func(old *Tx) bool { return q.bulk(old) == 0 }))
	}
	if tooMany() {
		q.dropCheapest(q.waiting)
	}
	if bulk > 0 {
		q.bulky[game.Key(tx.Signer)] = true
	}
	q.waiting, q.bytes = append(q.waiting, tx), q.bytes+bulk
	q.s.pooled.keep(tx)
	return nil
}

// checkRation lets a signer have only one item waiting while a block takes only one.
func (q *payingQueue) checkRation(signer Address, b *Inbox) error {
	switch {
	case !q.s.rationed():
	case b.intake().items > rationedItems:
		return q.s.errRationed()
	case q.money.used[signer] > 0:
		return fmt.Errorf("%w: the inbox is rationed, and this signer has a transaction waiting; send it again after a block", ErrPoolFull)
	}
	return nil
}

// under returns the count and the bulk of all that waits at a lower price.
func (q *payingQueue) under(price float64) (count, bytes int) {
	for _, tx := range q.waiting {
		if tx.price < price {
			count, bytes = count+1, bytes+q.bulk(tx)
		}
	}
	return count, bytes
}

func (q *payingQueue) dropCheapest(of []*Tx) {
	q.drop(slices.Index(q.waiting, slices.MaxFunc(of, byPrice)))
}

// dropUnfunded removes a signer's latest transactions until its money covers the rest and its waiting backings.
//
// But large ones that may have kept another out are not voided so cheaply. They stay until the next
// block, which may take them, and it is the backings that sit that block out.
func (q *payingQueue) dropUnfunded(signer Address) {
	h := bond(signer)
	unfunded := func() bool { return q.money.spent[h]+q.money.locked(game.Key(signer)) > q.s.bank.balance(h) }
	if q.crowded && q.bulky[game.Key(signer)] && q.money.used[signer] > 0 && unfunded() {
		q.overdrawn[game.Key(signer)] = true
		return
	}
	for at := len(q.waiting) - 1; at >= 0 && q.money.used[signer] > 0; at-- {
		if q.waiting[at].Signer == signer && unfunded() {
			q.drop(at)
		}
	}
}

// drop removes a transaction, and its signer's later ones.
func (q *payingQueue) drop(at int) {
	signer := q.waiting[at].Signer
	kept := slices.DeleteFunc(q.waiting[at:], func(tx *Tx) bool {
		if tx.Signer != signer {
			return false
		}
		q.money.refund(tx)
		q.s.pooled.forget(tx)
		q.bytes -= q.bulk(tx)
		return true
	})
	q.waiting = q.waiting[:at+len(kept)]
}

// inTurn returns each signer's first transaction, then each one's second, and so
// on. A busy signer delays nobody by more than one transaction. Within a round
// the highest price goes first, and then the oldest.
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
	if len(rounds) > 0 {
		q.favour(rounds[0])
	}
	for _, round := range rounds {
		slices.SortStableFunc(round, byPrice)
	}
	return slices.Concat(rounds...)
}

// favour raises the price of the oldest lone forced transaction, if a block takes fewer of those than its lane has slots.
// So to keep it out for good still costs its bid for every slot. Each one's turn comes, since no later one can be older.
func (q *payingQueue) favour(round []*Tx) {
	at := slices.IndexFunc(round, func(tx *Tx) bool {
		b, ok := tx.Body.(*Inbox)
		return ok && len(b.Forced) == 1 && len(b.Deposits) == 0
	})
	if at < 0 {
		return
	}
	l, favoured := q.s.Limits(), *round[at]
	if q.s.rationed() {
		favoured.price *= float64(l.OrdinaryLane.Slots)
	} else {
		favoured.price = float64(bidOf(favoured.Body, q.s.Fees())) / (1 / float64(l.OrdinaryLane.Slots)) // as priceOf rounds it
	}
	round[at] = &favoured
}
