package feedrelay

import (
	"errors"
	"iter"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidewell/quayside/api"
)

// itemsPerMessage keeps a message well under the 1 MiB that some WebSocket libraries accept.
const itemsPerMessage = 500

var (
	blockTrades   = fieldOf(new(api.BlockEvents), "trades")
	blockAccounts = fieldOf(new(api.BlockEvents), "accounts")
	tradeMarket   = fieldOf(new(api.Trade), "market")
	accountNumber = fieldOf(new(api.EncodedAccountEvents), "account")
	accountEvents = fieldOf(new(api.EncodedAccountEvents), "events")
	orderEvents   = fieldOf(new(api.AccountEvents), "order_events")
	paymentLines  = fieldOf(new(api.AccountEvents), "payments")
	eventKind     = fieldOf(new(api.OrderEvent), "kind")

	// lists has, for each kind that tells events, their field in a message and their encoding.
	lists = [...]struct {
		field string
		transcoder
	}{
		trades:   {"trades", transcoderOf(new(api.Trade))},
		orders:   {"events", transcoderOf(new(api.OrderEvent))},
		fills:    {"events", transcoderOf(new(api.OrderEvent))},
		payments: {"payments", transcoderOf(new(api.StatementLine))},
	}
)

func fieldOf(m proto.Message, name protoreflect.Name) protowire.Number {
	return m.ProtoReflect().Descriptor().Fields().ByName(name).Number()
}

func transcoderOf(m proto.Message) transcoder { return newTranscoder(m.ProtoReflect().Descriptor()) }

// block is one's events, as they came. Most are of accounts that nobody reads, so none is decoded until it is wanted. It never changes once whole.
type block struct {
	height uint64
	parts  []part
	bytes  int
}

// part is an encoded [api.BlockEvents]. An entry of an index is a market or an account in its top half, and a place in events.
type part struct {
	events            []byte
	markets, accounts []uint64
}

var errBadEvents = errors.New("it sent events that are malformed")

func (b *block) add(events []byte) error {
	p := part{events: events}
	for f := range wireFields(events) {
		switch f.number {
		case 0:
			return errBadEvents
		case blockTrades:
			p.markets = append(p.markets, find(f.bytes, tradeMarket).varint<<32|uint64(f.at))
		case blockAccounts:
			p.accounts = append(p.accounts, find(f.bytes, accountNumber).varint<<32|uint64(f.at))
		}
	}
	slices.Sort(p.markets)
	slices.Sort(p.accounts)
	b.parts = append(b.parts, p)
	b.bytes += len(events) + 8*(cap(p.markets)+cap(p.accounts))
	return nil
}

// find returns a field of a message, or the zero that its absence means.
func find(message []byte, number protowire.Number) wireField {
	for f := range wireFields(message) {
		if f.number == number {
			return f
		}
	}
	return wireField{}
}

// channels yields those that the block may have events for, once each, whose numbers fall in one of so many shares.
func (b *block) channels(share, shares uint32) iter.Seq[channel] {
	var markets, accounts []uint32
	pick := func(numbers []uint32, index []uint64) []uint32 {
		for _, entry := range index {
			if number := uint32(entry >> 32); number%shares == share {
				numbers = append(numbers, number)
			}
		}
		return numbers
	}
	for _, p := range b.parts {
		markets, accounts = pick(markets, p.markets), pick(accounts, p.accounts)
	}
	slices.Sort(markets)
	slices.Sort(accounts)
	markets, accounts = slices.Compact(markets), slices.Compact(accounts)
	return func(yield func(channel) bool) {
		for k, numbers := range [...][]uint32{trades: markets, orders: accounts, fills: accounts, payments: accounts} {
			for _, number := range numbers {
				if !yield(channel{kind: kind(k), number: number}) {
					return
				}
			}
		}
	}
}

func (p *part) lookUp(index []uint64, number uint32) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		first, _ := slices.BinarySearch(index, uint64(number)<<32)
		for i := first; i < len(index) && index[i]>>32 == uint64(number); i++ {
			if value, _ := protowire.ConsumeBytes(p.events[index[i]&math.MaxUint32:]); !yield(value) {
				return
			}
		}
	}
}

// items yields the block's encoded events on a channel.
func (b *block) items(c channel) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, p := range b.parts {
			if c.kind == trades {
				for trade := range p.lookUp(p.markets, c.number) {
					if !yield(trade) {
						return
					}
				}
				continue
			}
			for account := range p.lookUp(p.accounts, c.number) {
				for f := range wireFields(find(account, accountEvents).bytes) {
					if c.kind.wants(f) && !yield(f.bytes) {
						return
					}
				}
			}
		}
	}
}

// wants is asked of each field of an [api.AccountEvents].
func (k kind) wants(f wireField) bool {
	if k == payments {
		return f.number == paymentLines
	}
	return f.number == orderEvents && (k == orders || string(find(f.bytes, eventKind).bytes) == "filled")
}

func (b *block) updates(t *topic, at time.Time) (messages [][]byte) {
	for items := slices.Collect(b.items(t.channel)); len(items) > 0; items = items[min(len(items), itemsPerMessage):] {
		messages = append(messages, b.update(t.kind, t.name, items, at))
	}
	return messages
}

// nthUpdate returns one of the block's messages on a channel, or nil if there is none, and whether another follows.
func (b *block) nthUpdate(c channel, name string, n int) (message []byte, more bool) {
	var items [][]byte
	skip := n * itemsPerMessage
	for item := range b.items(c) {
		if skip--; skip >= 0 {
			continue
		}
		if items = append(items, item); len(items) > itemsPerMessage {
			break
		}
	}
	if len(items) == 0 {
		return nil, false
	}
	return b.update(c.kind, name, items, time.Now()), len(items) > itemsPerMessage
}

// update returns the message for the first of the items that are left on a channel.
func (b *block) update(k kind, name string, items [][]byte, at time.Time) []byte {
	const expansion = 8 // from the binary form to JSON, or a little over
	n := min(len(items), itemsPerMessage)
	d := newDraft("update", name).stamp(at).long("height", b.height).flag("more", n < len(items))
	d = slices.Grow(d, n*expansion*len(items[0]))
	return d.list(lists[k].field, n, func(to []byte, i int) []byte { return lists[k].append(to, items[i]) }).done()
}
