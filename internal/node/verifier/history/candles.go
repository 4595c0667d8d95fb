package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"
	"sort"
	"time"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// A tally sums up each market's trades in a run of blocks. A block has its own, and
// the first block after each minute, hour or other interval has that interval's.
//
// A tally names the blocks that it covers, and a reader takes the rest from finer ones, or at last from
// pages. So none is needed: a writer that starts in mid-day tallies only what it has seen, and reads nothing back.

// Interval is the length of a candle.
type Interval struct {
	Name   string
	Length time.Duration
}

// Intervals are those that are tallied. Each divides the next.
var Intervals = [...]Interval{
	{"1m", time.Minute}, {"5m", 5 * time.Minute}, {"15m", 15 * time.Minute}, {"30m", 30 * time.Minute},
	{"1h", time.Hour}, {"4h", 4 * time.Hour}, {"1d", 24 * time.Hour},
}

// Start returns when the interval that has a time began. Both are in milliseconds since 1970.
func (i Interval) Start(ms int64) int64 { return ms - ms%i.Length.Milliseconds() }

// Candle sums up a run of one market's trades. The zero value has none.
type Candle struct{ Open, High, Low, Close, Lots, Value, Trades uint64 }

func candleOf(fill *exchange.Event) Candle {
	over, value := bits.Mul64(fill.Price, fill.Amount)
	if over != 0 {
		value = math.MaxUint64
	}
	return Candle{Open: fill.Price, High: fill.Price, Low: fill.Price, Close: fill.Price, Lots: fill.Amount, Value: value, Trades: 1}
}

// Then returns the candle of c's trades and of some later ones.
func (c Candle) Then(later Candle) Candle {
	if c.Trades == 0 {
		return later
	} else if later.Trades == 0 {
		return c
	}
	return Candle{
		Open: c.Open, High: max(c.High, later.High), Low: min(c.Low, later.Low), Close: later.Close,
		Lots: cappedSum(c.Lots, later.Lots), Value: cappedSum(c.Value, later.Value), Trades: c.Trades + later.Trades,
	}
}

func cappedSum(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }

// A tally's payload is
//
//	tallyHead ‖ for each market, in order: u16 market ‖ u32 offset among the candles ‖ the candles, each 7 varints
type tallyHead struct {
	Level    uint8 // 0 for a block's, or else 1 more than its place in Intervals
	TimeMs   int64 // of its first block
	From, To Position
	Markets  uint16
}

const tallyEntryBytes = 6

type tally struct {
	tallyHead
	candles map[uint16]Candle
}

func (t *tally) encode() []byte {
	t.Markets = uint16(len(t.candles))
	out, _ := binary.Append(nil, binary.LittleEndian, t.tallyHead) // its size is fixed
	var candles []byte
	for _, market := range slices.Sorted(maps.Keys(t.candles)) {
		out = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint16(out, market), uint32(len(candles)))
		c := t.candles[market]
		for _, field := range [...]uint64{c.Open, c.High, c.Low, c.Close, c.Lots, c.Value, c.Trades} {
			candles = binary.AppendUvarint(candles, field)
		}
	}
	return append(out, candles...)
}

// storedTally points into a record's payload.
type storedTally struct {
	tallyHead
	entries, candles []byte
}

func errTally(height uint64) error {
	return fmt.Errorf("history: %w: a tally of trades through block %d does not decode", disk.ErrDamaged, height)
}

func decodeTally(r *segmentlog.Record) (t storedTally, _ error) {
	n, err := binary.Decode(r.Payload, binary.LittleEndian, &t.tallyHead)
	in := cursor{data: r.Payload[n:]}
	t.entries = in.take(uint64(t.Markets) * tallyEntryBytes)
	t.candles = in.data
	if err != nil || in.bad || int(t.Level) > len(Intervals) || t.From.Height >= t.To.Height || t.To.Height > r.Height || t.From.Transactions > t.To.Transactions {
		return t, errTally(r.Height)
	}
	return t, nil
}

func (t *storedTally) market(i int) uint16 {
	return binary.LittleEndian.Uint16(t.entries[i*tallyEntryBytes:])
}

func (t *storedTally) visit(market uint16, visit CandleVisitor) error {
	first := 0
	if market != frame.AllMarkets {
		first = sort.Search(int(t.Markets), func(i int) bool { return t.market(i) >= market })
	}
	for i := first; i < int(t.Markets) && (market == frame.AllMarkets || t.market(i) == market); i++ {
		in := cursor{data: t.candles}
		in.take(uint64(binary.LittleEndian.Uint32(t.entries[i*tallyEntryBytes+2:])))
		c := Candle{in.uvarint(), in.uvarint(), in.uvarint(), in.uvarint(), in.uvarint(), in.uvarint(), in.uvarint()}
		if in.bad {
			return errTally(t.To.Height)
		}
		visit(t.TimeMs, t.market(i), c)
	}
	return nil
}

// tallyTerm is past those of the markets.
func tallyTerm(level uint8) segmentlog.Term { return tradedMarkets.term(1<<16 + uint64(level)) }

// tallier makes the tallies of the blocks that it is given in order. Its zero value is ready.
type tallier struct {
	last Position
	open [len(Intervals)]*tally // nil until the interval has had a transaction
}

// append adds a block's tallies to its records, at the position of another.
func (t *tallier) append(records []segmentlog.Record, at segmentlog.Record, b *Block) []segmentlog.Record {
	add := func(done *tally) {
		at.Kind, at.Payload = tallyRecord, done.encode()
		records = append(records, at)
	}
	own := tally{tallyHead{TimeMs: b.Summary.TimeMs, From: b.before(), To: Position{Height: at.Height, Transactions: at.First}}, map[uint16]Candle{}}
	if t.last != own.From {
		*t = tallier{}
	}
	t.last = own.To
	for i, open := range t.open {
		if open != nil && Intervals[i].Start(open.TimeMs) != Intervals[i].Start(own.TimeMs) {
			add(open)
			t.open[i] = nil
		}
	}
	if b.Summary.Transactions == 0 {
		return records
	}
	for i := range b.Results.Events {
		e := &b.Results.Events[i]
		if e.Kind == exchange.Filled {
			own.candles[e.Market] = own.candles[e.Market].Then(candleOf(e))
		}
	}
	add(&own)
	for i := range t.open {
		if t.open[i] == nil {
			t.open[i] = &tally{tallyHead{Level: uint8(i + 1), TimeMs: own.TimeMs, From: own.From}, map[uint16]Candle{}}
		}
		open := t.open[i]
		open.To = own.To
		for market, c := range own.candles {
			open.candles[market] = open.candles[market].Then(c)
		}
	}
	return records
}

// CandleVisitor is given the trades of a run of blocks, with the time of the first.
type CandleVisitor func(timeMs int64, market uint16, c Candle)

// Candles visits the trades between two positions in order, of one market or of [frame.AllMarkets].
// No run that it visits reaches into a second of the intervals with that place in [Intervals].
//
// It passes over long runs that an earlier release recorded with no tallies, and then returns true.
func (v View) Candles(from, to Position, interval int, market uint16, visit CandleVisitor) (short bool, _ error) {
	f := folder{view: v, market: market, visit: visit, budget: untalliedTransactions}
	err := f.fold(from, to, interval+1)
	return f.short, err
}

// CandlesSince is [View.Candles] for all markets from a time on. It goes back past any gap that has no transactions,
// and also returns true if history lacks some that may be that late.
func (v View) CandlesSince(ms int64, to Position, interval int, visit CandleVisitor) (short bool, _ error) {
	from, short, err := v.AtTime(ms)
	if short {
		if older := v.AroundTransaction(from.Transactions - 1); older.End() != v.End() {
			short, err = older.CandlesSince(ms, older.End(), interval, visit)
		}
	}
	if err != nil {
		return false, err
	}
	untallied, err := v.Candles(from, to, interval, frame.AllMarkets, visit)
	return short || untallied, err
}

// untalliedTransactions take about a second to read.
const untalliedTransactions = 8_000_000

type folder struct {
	view   View
	market uint16
	visit  CandleVisitor
	budget uint64 // of transactions to read from pages
	short  bool
}

// fold uses tallies of a level and below.
func (f *folder) fold(from, to Position, level int) error {
	if from.Transactions >= to.Transactions {
		return nil
	} else if level < 0 {
		return f.foldPages(from, to)
	}
	term := tallyTerm(uint8(level))
	for r, err := range f.view.Between(from.Height, to.Height+1).Find(term, term, from.Transactions) {
		if err != nil {
			return err
		}
		t, err := decodeTally(r)
		if err != nil {
			return err
		} else if t.From.Transactions < from.Transactions || t.To.Transactions > to.Transactions {
			continue
		}
		if err := errors.Join(f.fold(from, t.From, level-1), t.visit(f.market, f.visit)); err != nil {
			return err
		}
		from = t.To
	}
	return f.fold(from, to, level-1)
}

// foldPages is for the blocks that earlier releases recorded.
func (f *folder) foldPages(from, to Position) error {
	if to.Transactions-from.Transactions > f.budget {
		f.short = true
		return nil
	}
	f.budget -= to.Transactions - from.Transactions
	var filter Filter
	if f.market != frame.AllMarkets {
		filter.Market = new(uint32(f.market))
	}
	for p, err := range pages(f.view.Between(from.Height, to.Height).matching(filter, from.Transactions)) {
		if err != nil {
			return err
		}
		for i := range p.events {
			e := &p.events[i]
			if filter.takesTrade(e) {
				f.visit(p.timeMs, e.Market, candleOf(&e.Event))
			}
		}
	}
	return nil
}

// checkTallies compares a block's tallies with the finer ones and the pages that they sum up.
func (v View) checkTallies(block Gap) error {
	for r, err := range only(v.Records(block), func(r *segmentlog.Record) bool { return r.Kind == tallyRecord }) {
		if err != nil {
			return err
		}
		stored, err := decodeTally(r)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrFalse, err)
		}
		own, err := v.retally(stored.tallyHead)
		if errors.Is(err, ErrDropped) { // then no read can use it
			continue
		}
		if err != nil {
			return err
		} else if own == nil || !bytes.Equal(own.encode(), r.Payload) {
			return fmt.Errorf("%w: a tally of trades in block %d differs", ErrFalse, r.Height)
		}
	}
	return nil
}

// retally makes the tally of a head's level and heights afresh. It returns nil if those blocks have none.
func (v View) retally(head tallyHead) (*tally, error) {
	first, err := v.Block(head.From.Height + 1)
	last, other := v.Block(head.To.Height)
	if err != nil || other != nil {
		return nil, errors.Join(err, other)
	}
	within := Intervals[max(head.Level, 1)-1]
	if within.Start(first.TimeMs) != within.Start(last.TimeMs) {
		return nil, nil
	}
	own := &tally{tallyHead{Level: head.Level, TimeMs: first.TimeMs, From: positionBefore(first), To: positionAfter(last)}, map[uint16]Candle{}}
	f := folder{view: v, market: frame.AllMarkets, budget: math.MaxUint64, visit: func(_ int64, market uint16, c Candle) {
		own.candles[market] = own.candles[market].Then(c)
	}}
	return own, f.fold(own.From, own.To, int(head.Level)-1)
}
