package preview

import (
	"slices"
	"sync"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/orderevents"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	// The feed keeps this many records and transactions, at most. Readers share them, so one that
	// stops reading costs no memory; it is told that it has missed some.
	keptRecords, keptTxs = 1 << 16, 1 << 20
	// txsPerRead bounds one message to a reader, and so how long another waits for its turn.
	txsPerRead = 2 * frame.MaxSignatures
)

// Cause is why a reader must forget what it has been told.
type Cause uint8

// The causes.
const (
	Opened Cause = iota + 1
	Rebuilt
	Skipped
)

// Reset says that the feed starts again from Ticket.
type Reset struct {
	Cause         Cause
	Ticket, LogID uint64
	Height        uint64 // the block that the preview was last built from
}

// Record is the provisional result of one frame, or of some items of the inbox. It is never changed.
type Record struct {
	Ticket uint64 // of the first transaction
	Txs    []Tx   // nil if the feed had no reader when the frame was run
	Forced []Tx   // the inbox's or the operator's own, which have no tickets
	count  int
	weight int // in plain transactions

	end      uint64   // the position of the log's next step
	touched  []uint32 // every account whose orders or balances changed, some more than once
	recorded bool     // the feed had a reader, so that list is whole
}

// touch notes the accounts of some transactions' events.
func (r *Record) touch(from *exchange.Recorder, txs []exchange.TxResult) *Record {
	if r.recorded = !from.NoEvents; !r.recorded {
		return r
	}
	r.touched = slices.Grow(r.touched, 2*len(txs))
	for i := range txs {
		first, events := len(r.touched), from.EventsOf(&txs[i])
		r.touched = append(r.touched, uint32(txs[i].Account))
		for j := range events {
			if account := uint32(events[j].Account); account != r.touched[first] && account != r.touched[len(r.touched)-1] {
				r.touched = append(r.touched, account)
			}
		}
	}
	return r
}

// Tx is the provisional result of one transaction. Its Events are only those about orders.
type Tx struct {
	orderevents.Tx
	Key, Sequence uint64
}

func newRecord(step backlog.Step, from *exchange.Recorder, txs []exchange.TxResult) *Record {
	r, all := &Record{Ticket: step.Ticket, weight: frame.MaxSignatures}, results(frame.Sequenced, step.Frame, from, txs)
	if frame.UserTxs(step.Frame) == 0 {
		r.Forced = all
	} else {
		r.Txs, r.count, r.weight = all, len(txs), max(1, len(txs), len(step.Frame)*frame.MaxSignatures/frame.MaxFrameSize)
	}
	return r.touch(from, txs)
}

// results copies what is known of a frame's transactions out of a recorder.
func results(kind frame.Kind, data []byte, from *exchange.Recorder, txs []exchange.TxResult) []Tx {
	if from.NoEvents || len(txs) == 0 {
		return nil
	}
	copied, bodies := make([]Tx, len(txs)), frame.NewReader(kind, data)
	first, last := txs[0].FirstOutcome, &txs[len(txs)-1]
	outcomes := slices.Clone(from.Outcomes[first : last.FirstOutcome+last.Ops])
	var kept []exchange.Event
	var entry frame.Entry
	for i := range txs {
		tx, earlier := &txs[i], len(kept)
		events := from.EventsOf(tx)
		for j := range events {
			if orderevents.AboutOrder(&events[j]) {
				kept = append(kept, events[j])
			}
		}
		copied[i] = Tx{Key: tx.Key, Sequence: tx.Sequence, Account: tx.Account, Outcomes: outcomes[tx.FirstOutcome-first:][:tx.Ops], Events: kept[earlier:]}
		if kind.Signed() && bodies.Next(&entry) {
			copied[i].Body = entry.Body(data)
		}
	}
	return copied
}

// Feed is the records of committed frames, in ticket order.
type Feed struct {
	// Grew fires when there is more to read.
	Grew clock.Signal

	mu      sync.Mutex
	current bool
	checked uint64 // the last block that the records since the last reset have been compared with
	ring    [keptRecords]*Record
	count   uint64 // of all records ever
	dropped uint64 // of those
	weight  int    // of the others
	next    uint64 // the ticket after the last record
	build   uint64 // counts resets
	built   uint64 // count at the last reset
	first   uint64 // next at the last reset
	start   uint64 // the log's position from which the ring has every record since the last reset
	logID   uint64
	height  uint64 // see [Reset]
	readers int
	unread  uint64 // a ticket of the last frame that was run for no reader
	halted  bool   // a record has been withheld since the last reset
	doubted bool   // so readers get no record from shown on
	shown   uint64
}

// wants reports whether anyone will read the frame that has this ticket, which is about to be run.
func (f *Feed) wants(ticket uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.readers == 0 {
		f.unread = max(f.unread, ticket)
	}
	return f.readers > 0
}

// Open returns a place that starts at the present. The reader must call leave.
func (f *Feed) Open() (c *Cursor, leave func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.readers++
	return new(Cursor), func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.readers--
	}
}

// publish withholds all that follows a gap, until a reset. A frame that the rules skip leaves one, having no results.
func (f *Feed) publish(record *Record) {
	if record == nil {
		return
	}
	f.mu.Lock()
	f.halted = f.halted || record.Forced == nil && record.Ticket != f.next
	if !f.halted {
		for f.weight += record.weight; f.weight > keptTxs || f.count-f.dropped == keptRecords; f.dropped++ {
			if f.dropped >= f.built {
				f.start = f.ring[f.dropped%keptRecords].end
			}
			f.weight -= f.ring[f.dropped%keptRecords].weight
			f.ring[f.dropped%keptRecords] = nil
		}
		f.ring[f.count%keptRecords] = record
		f.count, f.next = f.count+1, f.next+uint64(record.count)
	}
	f.mu.Unlock()
	f.Grew.Notify()
}

// withhold keeps later records from readers while their outcomes are in doubt. MayEnd lets it show them again.
func (f *Feed) withhold(doubted, mayEnd bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case doubted && !f.doubted:
		f.doubted, f.shown = true, f.count
	case !doubted && f.doubted && mayEnd:
		f.doubted = false
		f.Grew.Notify()
	}
}

// vouch shows every record so far, doubted or not.
func (f *Feed) vouch() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.doubted && f.shown < f.count {
		f.shown = f.count
		f.Grew.Notify()
	}
}

func (f *Feed) needsReset() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.halted
}

func (f *Feed) reset(ticket, logID, height, position uint64) {
	f.mu.Lock()
	f.height, f.start = height, position
	f.build, f.built, f.first, f.next, f.logID = f.build+1, f.count, ticket, ticket, logID
	f.unread, f.halted = 0, false // what was run and not published is run again
	f.mu.Unlock()
	f.Grew.Notify()
}

func (f *Feed) setChecked(height uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.checked = height
}

// Checked returns the last block that could have withdrawn what the feed shows, or 0 before it has begun.
func (f *Feed) Checked() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.checked
}

// Next returns the ticket that follows the last record.
func (f *Feed) Next() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.next
}

func (f *Feed) setCurrent(current bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.current = current
}

// Current reports whether the feed is keeping up with this node's log.
func (f *Feed) Current() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.current
}

// Cursor is a reader's place.
type Cursor struct{ build, count uint64 }

// Read returns a reset or the next records, or neither if there is nothing new. Only the first record can be the inbox's.
func (f *Feed) Read(c *Cursor) (*Reset, []*Record) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case f.build == 0, c.build == 0 && f.next <= f.unread:
		return nil, nil
	case c.build == 0:
		*c = Cursor{f.build, f.count}
		return &Reset{Opened, f.next, f.logID, f.height}, nil
	case c.build != f.build:
		*c = Cursor{f.build, f.built}
		return &Reset{Rebuilt, f.first, f.logID, f.height}, nil
	case c.count < f.dropped:
		c.count = f.count
		return &Reset{Skipped, f.next, f.logID, f.height}, nil
	}
	var records []*Record
	for weight := 0; c.count < f.count && (!f.doubted || c.count < f.shown); c.count++ {
		record := f.ring[c.count%keptRecords]
		weight += record.weight
		if weight > txsPerRead || record.Forced != nil && len(records) > 0 {
			break
		}
		records = append(records, record)
	}
	return nil, records
}
