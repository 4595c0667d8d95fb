// Package ladder keeps a copy of an order book's price levels, for relays and their clients.
//
// A relay sends the [Book.Since] of one view of a book and the next, with the new view's
// [Book.Checksum]. A client gives that to [Book.Apply], and must get the same checksum.
package ladder

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// Level is what is open at one price. As a change, no lots mean that the level is gone.
type Level struct{ Price, Lots uint64 }

// Book is levels, best first, or else changes to levels.
type Book struct{ Bids, Asks []Level }

func bidOrder(a, b Level) int { return cmp.Compare(b.Price, a.Price) }
func askOrder(a, b Level) int { return cmp.Compare(a.Price, b.Price) }

// Empty reports whether b has no level.
func (b Book) Empty() bool { return len(b.Bids)+len(b.Asks) == 0 }

// Add puts a level at the end of one side.
func (b *Book) Add(bid bool, level Level) {
	if bid {
		b.Bids = append(b.Bids, level)
	} else {
		b.Asks = append(b.Asks, level)
	}
}

// Apply makes some changes, of which the last to each level counts. It reorders them.
func (b *Book) Apply(changes Book) {
	b.Bids = apply(b.Bids, changes.Bids, bidOrder)
	b.Asks = apply(b.Asks, changes.Asks, askOrder)
}

// apply merges from the worst price up, so that each level moves at most twice however many change.
func apply(side, changes []Level, order func(a, b Level) int) []Level {
	slices.SortStableFunc(changes, order)
	unread := len(side)
	side = append(side, changes...)
	written := len(side)
	for i, change := range slices.Backward(changes) {
		if i+1 < len(changes) && changes[i+1].Price == change.Price {
			continue
		}
		at, found := slices.BinarySearchFunc(side[:unread], change, order)
		worse := side[at:unread]
		if found {
			worse = worse[1:]
		}
		written -= copy(side[written-len(worse):], worse)
		unread = at
		if change.Lots != 0 {
			written--
			side[written] = change
		}
	}
	return append(side[:unread], side[written:]...)
}

// Top returns the best levels of each side. It shares b's memory.
func (b Book) Top(depth int) Book {
	return Book{b.Bids[:min(depth, len(b.Bids))], b.Asks[:min(depth, len(b.Asks))]}
}

// Copy makes b equal to from, in its own memory.
func (b *Book) Copy(from Book) {
	b.Bids = append(b.Bids[:0], from.Bids...)
	b.Asks = append(b.Asks[:0], from.Asks...)
}

// Since returns the changes that make b of an earlier book.
func (b Book) Since(earlier Book) Book {
	return Book{since(earlier.Bids, b.Bids, bidOrder), since(earlier.Asks, b.Asks, askOrder)}
}

func since(old, now []Level, order func(a, b Level) int) (changes []Level) {
	for len(old)+len(now) > 0 {
		switch {
		case len(old) > 0 && len(now) > 0 && old[0].Price == now[0].Price:
			if old[0] != now[0] {
				changes = append(changes, now[0])
			}
			old, now = old[1:], now[1:]
		case len(now) == 0 || len(old) > 0 && order(old[0], now[0]) < 0:
			changes = append(changes, Level{Price: old[0].Price})
			old = old[1:]
		default:
			changes = append(changes, now[0])
			now = now[1:]
		}
	}
	return changes
}

// Checksum is the CRC-32 of each bid, a level of zeros, and each ask. A level is its price and then its lots, in 8 little-endian bytes each.
func (b Book) Checksum() uint32 {
	text := make([]byte, 0, 16*(len(b.Bids)+1+len(b.Asks)))
	for _, side := range [][]Level{b.Bids, {{}}, b.Asks} {
		for _, level := range side {
			text = binary.LittleEndian.AppendUint64(text, level.Price)
			text = binary.LittleEndian.AppendUint64(text, level.Lots)
		}
	}
	return crc32.ChecksumIEEE(text)
}
