package preview

import (
	"slices"
	"sync"

	"github.com/tidewell/quayside/internal/rules"
	"github.com/tidewell/quayside/internal/wake"
)

const (
	// keptRecords is some four seconds of frames. Readers share them, so one that
	// stops reading costs no memory; it is told that it has missed some.
	keptRecords = 4096
	// recordsPerRead bounds one message to a reader.
	recordsPerRead = 16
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
}

// Record is the provisional result of one frame. It is never changed.
type Record struct {
	Ticket uint64 // of the first transaction
	Txs    []Tx
}

// Tx is the provisional result of one transaction.
type Tx struct {
	Key, Sequence, Account uint64
	Outcomes               []rules.Outcome
	Fills                  []rules.Event
}

func newRecord(ticket uint64, from *rules.Recorder) *Record {
	record := &Record{Ticket: ticket, Txs: make([]Tx, len(from.Txs))}
	outcomes := slices.Clone(from.Outcomes)
	var fills []rules.Event
	for i := range from.Txs {
		tx, earlier := &from.Txs[i], len(fills)
		events := from.EventsOf(tx)
		for j := range events {
			if events[j].Kind == rules.Filled {
				fills = append(fills, events[j])
			}
		}
		record.Txs[i] = Tx{tx.Key, tx.Sequence, tx.Account, outcomes[tx.FirstOutcome:][:tx.Ops], fills[earlier:]}
	}
	return record
}

// Feed is the records of committed frames, in ticket order.
type Feed struct {
	// Grew fires when there is more to read.
	Grew wake.Signal

	mu      sync.Mutex
	current bool
	ring    [keptRecords]*Record
	count   uint64 // of all records ever
	next    uint64 // the ticket after the last record
	build   uint64 // counts resets
	built   uint64 // count at the last reset
	first   uint64 // next at the last reset
	logID   uint64
}

func (f *Feed) publish(record *Record) {
	if record == nil {
		return
	}
	f.mu.Lock()
	f.ring[f.count%keptRecords] = record
	f.count, f.next = f.count+1, record.Ticket+uint64(len(record.Txs))
	f.mu.Unlock()
	f.Grew.Notify()
}

func (f *Feed) reset(ticket, logID uint64) {
	f.mu.Lock()
	f.build, f.built, f.first, f.next, f.logID = f.build+1, f.count, ticket, ticket, logID
	f.mu.Unlock()
	f.Grew.Notify()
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

// Cursor is a reader's place. The zero value starts at the present.
type Cursor struct{ build, count uint64 }

// Read returns a reset or the next records, or neither if there is nothing new.
func (f *Feed) Read(c *Cursor) (*Reset, []*Record) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case f.build == 0:
		return nil, nil
	case c.build == 0:
		*c = Cursor{f.build, f.count}
		return &Reset{Opened, f.next, f.logID}, nil
	case c.build != f.build:
		*c = Cursor{f.build, f.built}
		return &Reset{Rebuilt, f.first, f.logID}, nil
	case f.count-c.count > keptRecords:
		c.count = f.count
		return &Reset{Skipped, f.next, f.logID}, nil
	}
	var records []*Record
	for ; c.count < f.count && len(records) < recordsPerRead; c.count++ {
		records = append(records, f.ring[c.count%keptRecords])
	}
	return nil, records
}
