package history

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"sync"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// page is a decoded page record. It points into the record's payload.
type page struct {
	height, first, batch uint64
	timeMs               int64
	bytes                int
	signingID            []byte // nil if it is the chain's id
	txs                  []entry
	events               []event
	undecoded            []byte // its events, if they have not been decoded
}

// entry is one transaction of a page.
type entry struct {
	kind                   frame.Kind
	effect                 api.Effect
	account, key, sequence uint64
	body, outcomes         []byte
	signatureTag           []byte
	inboxNumber            uint64
	firstEvent, endEvent   int
}

type event struct {
	exchange.Event
	tx int // its transaction's place in the page
	// trades counts its transaction's fills up to here.
	trades uint32
	fill   int32 // the place in the page of the last of those
}

func (p *page) number(v *event) uint64 { return p.first + uint64(v.tx) }

func (p *page) eventsOf(tx *entry) []event { return p.events[tx.firstEvent:tx.endEvent] }

// signed reports whether the entry has a body that someone signed, and so an id.
func (e *entry) signed() bool {
	return e.kind.Signed() && e.effect != api.Effect_EFFECT_SKIPPED
}

func (p *page) id(e *entry, chain frame.ChainID) merkle.Hash {
	if !e.signed() {
		return merkle.Hash{}
	}
	copy(chain[:], p.signingID)
	return frame.ID(chain, e.kind.Domain(), e.body)
}

func (v *event) changesBalance() bool {
	return v.Kind == exchange.Credited || v.Kind == exchange.Debited
}

// isLine reports whether the event is on its account's statement.
func (v *event) isLine() bool { return v.changesBalance() || v.isNote() }

// settlesTrade reports whether the event moves a fill's money or its fee.
func (v *event) settlesTrade() bool {
	return v.changesBalance() && v.Reason == exchange.ByTrade || v.Kind == exchange.Debited && v.Reason == exchange.ByTradingFee
}

func (v *event) isPayment() bool {
	return v.isLine() && v.Reason != exchange.ByTrade && v.Reason != exchange.ByTradingFee
}

func (v *event) changesBook() bool {
	return v.Kind == exchange.Filled || v.Kind == exchange.Rested || v.Kind == exchange.Cancelled || v.Kind == exchange.Reduced
}

// operations returns how many the entry's outcomes and events can name. A frame of the ledger's may have events and no outcome.
func (e *entry) operations() int { return max(len(e.outcomes), min(1, e.endEvent)) }

// decode fills p from a record, reusing its memory. Readers index by what it accepts: events are in the order of
// their transactions, and each names one of the page's transactions and one of that one's [entry.operations].
func (p *page) decode(r *segmentlog.Record) error {
	if err := p.decodeTransactions(r); err != nil {
		return err
	}
	in := cursor{data: p.undecoded}
	p.undecoded = nil
	for last := 0; len(in.data) > 0; {
		p.events = append(p.events, event{})
		v := &p.events[len(p.events)-1]
		in.event(v)
		p.countFills()
		if v.tx < last || v.tx >= len(p.txs) {
			return errPage(r)
		}
		tx := &p.txs[v.tx]
		if tx.endEvent == 0 {
			tx.firstEvent = len(p.events) - 1
		}
		if last, tx.endEvent = v.tx, len(p.events); int(v.Op) >= tx.operations() {
			return errPage(r)
		}
	}
	if in.bad {
		return errPage(r)
	}
	return nil
}

// countFills completes the event that has just been decoded.
func (p *page) countFills() {
	last := len(p.events) - 1
	v := &p.events[last]
	if last > 0 && p.events[last-1].tx == v.tx {
		v.trades, v.fill = p.events[last-1].trades, p.events[last-1].fill
	}
	if v.Kind == exchange.Filled {
		v.trades, v.fill = v.trades+1, int32(last)
	}
}

// tradeID returns that of a fill, or of the fill that an event follows.
func (p *page) tradeID(v *event) TradeID { return TradeID{p.number(v), uint64(v.trades) - 1} }

func errPage(r *segmentlog.Record) error {
	return fmt.Errorf("history: %w: the page from transaction %d does not decode", disk.ErrDamaged, r.First)
}

// decodeTransactions is decode without the events, which are most of the work.
func (p *page) decodeTransactions(r *segmentlog.Record) error {
	in := cursor{data: r.Payload}
	p.height, p.first, p.bytes = r.Height, r.First, len(r.Payload)
	p.decodeHead(&in)
	txs := cursor{data: in.sized()}
	p.txs, p.events = p.txs[:0], p.events[:0]
	for len(txs.data) > 0 {
		p.txs = append(p.txs, entry{})
		txs.entry(&p.txs[len(p.txs)-1])
	}
	p.undecoded = in.data
	if in.bad || txs.bad || len(p.txs) != int(r.Count) {
		return errPage(r)
	}
	return nil
}

func (p *page) decodeHead(in *cursor) {
	p.timeMs, p.batch, p.signingID = int64(in.uvarint()), in.uvarint(), nil
	if p.batch == signingIDMark {
		p.signingID, p.batch = in.take(uint64(len(frame.ChainID{}))), in.uvarint()
	}
}

// tradesFrom counts the undecoded fills of transaction number from and later.
func (p *page) tradesFrom(from uint64) (trades uint32) {
	for in, first := (cursor{data: p.undecoded}), p.indexFrom(from); len(in.data) > 0; {
		head := in.take(eventHeadBytes)
		if in.bad {
			break
		}
		switch exchange.EventKind(head[2] & 15) {
		case exchange.Filled:
			if int(head[0]) >= first {
				trades++
			}
			in.skip(5, 2, 2)
		case exchange.Rested, exchange.Cancelled, exchange.Reduced, exchange.Dropped:
			in.skip(3, 2, 2)
		case exchange.EarmarkNoted:
			in.skipVarints(8)
		default:
			in.skipVarints(5)
		}
	}
	return trades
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

// stopBits has the bit of each byte that is clear where a varint ends.
const stopBits = 0x8080808080808080

// uvarint has no branch on the length, which a processor cannot guess.
func (c *cursor) uvarint() uint64 {
	if len(c.data) >= 8 {
		word := binary.LittleEndian.Uint64(c.data)
		if stops := ^word & stopBits; stops != 0 {
			c.data = c.data[bits.TrailingZeros64(stops)/8+1:]
			word &= (stops ^ (stops - 1)) &^ stopBits
			word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
			word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
			return word&0x000000000fffffff | word&0x0fffffff00000000>>4
		}
	}
	value, n := binary.Uvarint(c.data)
	if n <= 0 {
		c.fail()
		return 0
	}
	c.data = c.data[n:]
	return value
}

// skip passes over so many varints, then plain bytes, and then varints again.
func (c *cursor) skip(before int, plain uint64, after int) {
	c.skipVarints(before)
	c.take(plain)
	c.skipVarints(after)
}

func (c *cursor) skipVarints(count int) {
	for count > 0 && len(c.data) >= 8 {
		stops := ^binary.LittleEndian.Uint64(c.data) & stopBits
		if ended := bits.OnesCount64(stops); ended < count {
			c.data, count = c.data[8:], count-ended
			continue
		}
		for range count - 1 {
			stops &= stops - 1
		}
		c.data = c.data[bits.TrailingZeros64(stops)/8+1:]
		return
	}
	for range count {
		c.uvarint()
	}
}

func (c *cursor) sized() []byte { return c.take(c.uvarint()) }

func (c *cursor) take(n uint64) []byte {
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
	if e.kind, e.effect = frame.Kind(tag&15), api.Effect(tag>>4&3); e.effect == api.Effect_EFFECT_SKIPPED {
		return
	}
	e.account, e.body, e.outcomes = c.uvarint(), c.sized(), c.sized()
	if tag&hasSignatureTag != 0 {
		e.signatureTag = c.take(api.SignatureTagBytes)
	}
	if tag&hasInboxNumber != 0 {
		e.inboxNumber = c.uvarint()
	}
	if e.kind.Signed() {
		body := cursor{data: e.body}
		e.key, e.sequence = body.uvarint(), body.uvarint()
	}
}

func (c *cursor) event(v *event) {
	v.tx, v.Op = int(c.byte()), c.byte()
	tag := c.byte()
	v.Kind, v.Reason = exchange.EventKind(tag&15), exchange.Reason(tag>>4)
	v.Account, v.Amount, v.After = c.uvarint(), c.uvarint(), c.uvarint()
	switch v.Kind {
	case exchange.Filled:
		v.Other, v.OtherOrderID = c.uvarint(), uint32(c.uvarint())
		fallthrough
	case exchange.Rested, exchange.Cancelled, exchange.Reduced, exchange.Dropped:
		low, high := c.byte(), c.byte() // the second has the side in its lowest bit
		v.Market, v.Side, v.Price, v.OrderID = uint16(high>>1)<<8|uint16(low), frame.Side(high&1), c.uvarint(), uint32(c.uvarint())
	case exchange.EarmarkNoted:
		v.Price, v.OrderID, v.OtherOrderID = c.uvarint(), uint32(c.uvarint()), uint32(c.uvarint())
		fallthrough
	default:
		v.Asset, v.Other = uint16(c.uvarint()), c.uvarint()
	}
}

var sparePages = sync.Pool{New: func() any { return new(page) }}

// pages decodes the page records of a sequence. Each lasts until the next.
func pages(records iter.Seq2[*segmentlog.Record, error]) iter.Seq2[*page, error] {
	return pagesBy((*page).decode, records)
}

func pagesBy(decode func(*page, *segmentlog.Record) error, records iter.Seq2[*segmentlog.Record, error]) iter.Seq2[*page, error] {
	return func(yield func(*page, error) bool) {
		p := sparePages.Get().(*page)
		defer sparePages.Put(p)
		for r, err := range records {
			if err == nil && r.Kind != pageRecord {
				continue
			} else if err == nil {
				err = decode(p, r)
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
