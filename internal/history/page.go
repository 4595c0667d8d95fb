package history

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/durable"
	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/history/reel"
	"github.com/tidewell/quayside/internal/merkle"
	"github.com/tidewell/quayside/internal/rules"
)

// page is a decoded page record. It points into the record's payload.
type page struct {
	height, first, batch uint64
	timeMs               int64
	bytes                int
	txs                  []entry
	events               []event
}

// entry is one transaction of a page.
type entry struct {
	kind                   frame.Kind
	effect                 api.Effect
	account, key, sequence uint64
	body, outcomes         []byte
	firstEvent, endEvent   int
}

type event struct {
	rules.Event
	tx int // its transaction's place in the page
}

func (p *page) number(v *event) uint64 { return p.first + uint64(v.tx) }

func (p *page) eventsOf(tx *entry) []event { return p.events[tx.firstEvent:tx.endEvent] }

// signed reports whether the entry has a body that someone signed, and so an id.
func (e *entry) signed() bool {
	return e.kind != frame.Deposit && e.kind != frame.Upgrade && e.effect != api.Effect_EFFECT_SKIPPED
}

func (e *entry) id(chain frame.ChainID) merkle.Hash {
	if !e.signed() {
		return merkle.Hash{}
	}
	return frame.ID(chain, e.kind.Domain(), e.body)
}

func (v *event) changesBalance() bool { return v.Kind == rules.Credited || v.Kind == rules.Debited }

func (v *event) changesBook() bool {
	return v.Kind == rules.Filled || v.Kind == rules.Rested || v.Kind == rules.Cancelled
}

// decode fills p from a record, reusing its memory.
func (p *page) decode(r *reel.Record) error {
	in := cursor{data: r.Payload}
	p.height, p.first, p.bytes = r.Height, r.First, len(r.Payload)
	p.timeMs, p.batch = int64(in.uvarint()), in.uvarint()
	txs := cursor{data: in.sized()}
	p.txs, p.events = p.txs[:0], p.events[:0]
	for len(txs.data) > 0 {
		p.txs = append(p.txs, entry{})
		txs.entry(&p.txs[len(p.txs)-1])
	}
	for len(in.data) > 0 && !in.bad {
		p.events = append(p.events, event{})
		v := &p.events[len(p.events)-1]
		if in.event(v); v.tx >= len(p.txs) {
			in.fail()
		} else if tx := &p.txs[v.tx]; tx.endEvent == 0 {
			tx.firstEvent, tx.endEvent = len(p.events)-1, len(p.events)
		} else {
			tx.endEvent = len(p.events)
		}
	}
	if in.bad || txs.bad || len(p.txs) != int(r.Count) {
		return fmt.Errorf("history: %w: the page from transaction %d does not decode", durable.ErrDamaged, r.First)
	}
	return nil
}

// cursor reads zeros after its first failure.
type cursor struct {
	data []byte
	bad  bool
}

func (c *cursor) fail() { c.data, c.bad = nil, true }

func (c *cursor) byte() byte {
	if len(c.data) == 0 {
		c.fail()
		return 0
	}
	b := c.data[0]
	c.data = c.data[1:]
	return b
}

func (c *cursor) uvarint() uint64 {
	value, n := binary.Uvarint(c.data)
	if n <= 0 {
		c.fail()
		return 0
	}
	c.data = c.data[n:]
	return value
}

func (c *cursor) sized() []byte {
	n := c.uvarint()
	if n > uint64(len(c.data)) {
		c.fail()
		return nil
	}
	part := c.data[:n]
	c.data = c.data[n:]
	return part
}

func (c *cursor) entry(e *entry) {
	tag := c.byte()
	if e.kind, e.effect = frame.Kind(tag&15), api.Effect(tag>>4); e.effect == api.Effect_EFFECT_SKIPPED {
		return
	}
	e.account, e.body, e.outcomes = c.uvarint(), c.sized(), c.sized()
	if e.kind != frame.Deposit {
		body := cursor{data: e.body}
		e.key, e.sequence = body.uvarint(), body.uvarint()
	}
}

func (c *cursor) event(v *event) {
	v.tx, v.Op = int(c.byte()), c.byte()
	tag := c.byte()
	v.Kind, v.Reason = rules.EventKind(tag&15), rules.Reason(tag>>4)
	v.Account, v.Amount, v.After = c.uvarint(), c.uvarint(), c.uvarint()
	switch v.Kind {
	case rules.Filled:
		v.Other, v.OtherOrderID = c.uvarint(), uint32(c.uvarint())
		fallthrough
	case rules.Rested, rules.Cancelled:
		v.Market, v.Side, v.Price, v.OrderID = c.byte(), frame.Side(c.byte()), c.uvarint(), uint32(c.uvarint())
	default:
		v.Asset, v.Other = c.byte(), c.uvarint()
	}
}

var sparePages = sync.Pool{New: func() any { return new(page) }}

// pages decodes the page records of a sequence. Each lasts until the next.
func pages(records iter.Seq2[*reel.Record, error]) iter.Seq2[*page, error] {
	return func(yield func(*page, error) bool) {
		p := sparePages.Get().(*page)
		defer sparePages.Put(p)
		for r, err := range records {
			if err == nil && r.Kind != pageRecord {
				continue
			} else if err == nil {
				err = p.decode(r)
			}
			if !yield(p, err) || err != nil {
				return
			}
		}
	}
}

// eventsFrom returns the page's events of transaction number from and later.
func (p *page) eventsFrom(from uint64) []event {
	i, _ := slices.BinarySearchFunc(p.events, from, func(v event, from uint64) int {
		if p.number(&v) < from {
			return -1
		}
		return 1
	})
	return p.events[i:]
}

// indexFrom returns the place in the page of transaction number from, or 0 if that is earlier.
func (p *page) indexFrom(from uint64) int { return int(max(from, p.first) - p.first) }
