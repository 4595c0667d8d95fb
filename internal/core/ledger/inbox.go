package ledger

import (
	"bytes"
	"fmt"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// Inbox puts deposits, and then forced transactions, into the exchange with no
// help from the operator. Each becomes a frame of its own.
type Inbox wallet.Inbox

// Deposit is an item of an [Inbox].
type Deposit = wallet.Deposit

// depositSize is the shortest.
const depositSize = 8 + 32 + 1 + 8

// Kind implements [Body].
func (*Inbox) Kind() Kind { return KindInbox }

func (b *Inbox) appendTo(dst []byte) []byte { return (*wallet.Inbox)(b).Append(dst) }

func (r *reader) deposits() (all []Deposit) {
	for range r.count(depositSize) {
		all = append(all, Deposit{Account: r.u64(), PublicKey: r.hash(), Asset: r.asset(), Amount: r.u64()})
	}
	return all
}

func decodeInbox(r *reader, listed genesis.Catalog, l genesis.Limits) (Body, error) {
	b := &Inbox{Sequence: r.u64(), Deposits: r.deposits()}
	for range r.count(frame.SignatureSize) {
		b.Forced = append(b.Forced, r.bytes())
	}
	b.Tip = r.tip()
	if err := r.done(); err != nil {
		return nil, err
	}
	if err := b.intake().check(l); err != nil {
		return nil, err
	}
	for i, deposit := range b.Deposits {
		if err := checkAmount(listed, deposit.Asset, deposit.Amount); err != nil {
			return nil, fmt.Errorf("deposit %d: %w", i, err)
		}
	}
	// The rules would skip a malformed one too, but only after its fee was paid.
	for i, forced := range b.Forced {
		if _, err := frame.ParseTx(forced); err != nil {
			return nil, fmt.Errorf("%w: forced transaction %d: %w", ErrMalformed, i, err)
		}
	}
	return b, nil
}

// intake measures what joins the inbox.
type intake struct {
	items, bytes int
	work         uint64
}

// queued is a body that adds to the inbox.
type queued interface{ intake() intake }

func (b *Inbox) intake() intake {
	in := intake{
		items: len(b.Deposits) + len(b.Forced),
		bytes: len(b.Deposits) * frame.DepositSize,
		work:  uint64(len(b.Deposits))*frame.DepositWork + uint64(len(b.Forced))*frame.TxWork,
	}
	for _, deposit := range b.Deposits {
		in.bytes += int(min(deposit.Asset>>8, 1))
	}
	for _, forced := range b.Forced {
		in.bytes += len(forced)
	}
	return in
}

func (in intake) plus(more intake) intake {
	return intake{in.items + more.items, in.bytes + more.bytes, in.work + more.work}
}

func (in intake) within(l genesis.Limits) bool {
	return in.items <= l.InboxItems && in.bytes <= l.InboxBytes && in.work <= l.InboxWork
}

func (in intake) check(l genesis.Limits) error {
	if in.items == 0 {
		return fmt.Errorf("%w: an inbox transaction with no items", ErrMalformed)
	}
	if !in.within(l) {
		return fmt.Errorf("%w: %d inbox items of %d work and %d bytes, and a block takes %d, %d and %d",
			ErrTooLarge, in.items, in.work, in.bytes, l.InboxItems, l.InboxWork, l.InboxBytes)
	}
	return nil
}

// InboxShare is the most of a block that the inbox may take. Items that fall
// due together arrived together, so one block's intake would be enough to keep
// every deadline. Twice that lets a backlog shrink while the intake is full.
func InboxShare(l genesis.Limits) Load {
	return Load{Frames: 2 * l.InboxItems, Signatures: 2 * l.InboxItems, Work: 2 * l.InboxWork}
}

// InboxItem is a frame that waits in the inbox.
type InboxItem struct {
	Number uint64 // from 1
	Due    uint64 // the last block that may place it
	Kind   frame.Kind
	Bytes  []byte

	digest merkle.Hash // of every item through this one
}

// inbox is the queue of items. It holds at most InboxBlocks blocks' intake.
type inbox struct {
	placed       uint64
	placedDigest merkle.Hash
	marked       uint64 // the operator has asked for items through this one
	waiting      []InboxItem
	lastOwn      uint64 // the last that is the ledger's own frame, if any waits
}

func (q *inbox) added() uint64 { return q.placed + uint64(len(q.waiting)) }

// digest commits to every item ever added, at the cost of one hash for each.
func (q *inbox) digest() merkle.Hash {
	if len(q.waiting) == 0 {
		return q.placedDigest
	}
	return q.waiting[len(q.waiting)-1].digest
}

func (q *inbox) add(due uint64, kind frame.Kind, data []byte) InboxItem {
	before := q.digest()
	item := InboxItem{Number: q.added() + 1, Due: due, Kind: kind, Bytes: data}
	item.digest = merkle.Leaf(before[:], append(appendU64(nil, due), byte(kind)), data)
	q.waiting = append(q.waiting, item)
	if kind == frame.Upgrade {
		q.lastOwn = item.Number
	}
	return item
}

// lastDue returns the block by which all that waits is due, or 0.
func (q *inbox) lastDue() uint64 {
	if len(q.waiting) == 0 {
		return 0
	}
	return q.waiting[len(q.waiting)-1].Due
}

func (q *inbox) pop() {
	item := q.waiting[0]
	q.placed, q.placedDigest, q.waiting = item.Number, item.digest, q.waiting[1:]
}

// front returns the number of the last item that fits in share, and the load
// through it. A block keeps that much room whether or not a marker asks for it,
// so a marker never decides whether a chunk fits.
func (q *inbox) front(share Load) (last uint64, load Load) {
	last = q.placed
	for _, item := range q.waiting {
		more := load.Plus(LoadOf(item.Kind, item.Bytes))
		if !more.Within(share) {
			break
		}
		last, load = item.Number, more
	}
	return last, load
}

// dueBy returns the number of the last item that block height must place.
func (q *inbox) dueBy(height uint64) uint64 {
	last := q.placed
	for _, item := range q.waiting {
		if item.Due > height {
			break
		}
		last = item.Number
	}
	return last
}

// takeIn commits an inbox transaction whose bill has been collected.
func (s *State) takeIn(signer Address, b *Inbox, e *Effects) {
	due := e.Height + s.Limits().InboxBlocks
	for _, d := range b.Deposits {
		escrow := &s.escrow[d.Asset]
		escrow.Held += d.Amount
		escrow.Deposited = addCapped(escrow.Deposited, d.Amount)
		item := frame.DepositItem{Account: d.Account, PublicKey: d.PublicKey, Refund: signer, Asset: d.Asset, Amount: d.Amount}
		e.Inbox = append(e.Inbox, s.inbox.add(due, frame.Deposit, item.Append(nil)))
	}
	for _, forced := range b.Forced {
		// A copy, or one item would keep its whole block in memory.
		e.Inbox = append(e.Inbox, s.inbox.add(due, frame.Forced, bytes.Clone(forced)))
	}
}
