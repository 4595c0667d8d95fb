package model

import (
	"crypto/sha512"
	"encoding/binary"
	"regexp"
	"slices"
	"strings"
)

const recentRows, recentPerRow = 1 << 18, 4

var payeeEnding, words = regexp.MustCompile(` @\d+$`), regexp.MustCompile(`[A-Z]+|\d+`)

// recentPayment is one with a readable reference, from edition 3.
type recentPayment struct {
	name    string
	aliased bool
	number  uint64
}

func (x *Exchange) recentName(payer uint64, o *op) (name string, row uint64, noted bool) {
	le := binary.LittleEndian
	name = string(le.AppendUint16(le.AppendUint32(le.AppendUint32(le.AppendUint64(nil, o.amount), uint32(payer)), uint32(o.target)), o.asset))
	parts := words.FindAllString(strings.ToUpper(payeeEnding.ReplaceAllString(o.reference, "")), -1)
	for i, part := range parts {
		if i > 0 && part < "A" && parts[i-1] < "A" {
			name += "-"
		}
		name += strings.TrimLeft(part, "0")
	}
	sum := sha512.Sum512([]byte(name))
	return name, le.Uint64(sum[:]) % min(recentRows, x.terms.Room.References), x.terms.Edition >= 3 && o.flags&textFlag != 0
}

func (x *Exchange) hasRecentTwin(payer uint64, o *op, from uint64) bool {
	name, row, noted := x.recentName(payer, o)
	return noted && slices.ContainsFunc(x.recent[row], func(p recentPayment) bool {
		return p.name == name && p.aliased != (len(o.aliases) > 0) && p.number >= from
	})
}

func (x *Exchange) noteRecent(payer uint64, o *op) {
	if name, row, noted := x.recentName(payer, o); noted {
		kept := x.recent[row]
		x.recent[row] = append(kept[max(0, len(kept)+1-recentPerRow):], recentPayment{name, len(o.aliases) > 0, x.aliases.payments})
	}
}
