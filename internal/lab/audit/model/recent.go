package model

import (
	"crypto/sha512"
	"encoding/binary"
	"regexp"
	"slices"
	"strings"
)

const recentRows, recentPerRow = 1 << 17, 4

var payeeEnding, words, shortForm = regexp.MustCompile(` @\d+$`), regexp.MustCompile(`[A-Z]+|\d+`), regexp.MustCompile(`^#.{22}@`)

// recentPayment is one with a reference, from edition 3.
type recentPayment struct {
	name    string
	aliased bool
	number  uint64
}

type recentRow struct {
	byText bool
	number uint64
}

func folded(o *op) (text string) {
	if o.flags&textFlag == 0 || shortForm.MatchString(o.reference) {
		return "#"
	}
	parts := words.FindAllString(strings.ToUpper(payeeEnding.ReplaceAllString(o.reference, "")), -1)
	for i, part := range parts {
		if i > 0 && part < "A" && parts[i-1] < "A" {
			text += "-"
		}
		text += strings.TrimLeft(part, "0")
	}
	return text
}

func (x *Exchange) recentName(payer uint64, o *op, byText bool) (string, recentRow) {
	le := binary.LittleEndian
	name := string(le.AppendUint16(le.AppendUint32(le.AppendUint32(le.AppendUint64(nil, o.amount), uint32(payer)), uint32(o.target)), o.asset))
	if byText {
		name += folded(o)
	}
	sum := sha512.Sum512([]byte(name))
	return name, recentRow{byText, le.Uint64(sum[:]) % min(recentRows, x.terms.Room.References)}
}

func (x *Exchange) hasRecentTwin(payer uint64, o *op, from uint64) bool {
	search := func(byText bool) (found, allNewer bool) {
		name, row := x.recentName(payer, o, byText)
		newer := slices.DeleteFunc(slices.Clone(x.recent[row]), func(p recentPayment) bool { return p.number < from })
		return slices.ContainsFunc(newer, func(p recentPayment) bool { return p.name == name && p.aliased != (len(o.aliases) > 0) }), len(newer) == recentPerRow
	}
	alike, _ := search(true)
	equal, unknown := search(false)
	last, paidPlainly := x.lastPlain[payer]
	return alike || o.checked && (equal || unknown && paidPlainly && last >= from)
}

func (x *Exchange) noteRecent(payer uint64, o *op) {
	if x.terms.Edition < 3 {
		return
	}
	note := func(byText bool) {
		name, row := x.recentName(payer, o, byText)
		kept := x.recent[row]
		x.recent[row] = append(kept[max(0, len(kept)+1-recentPerRow):], recentPayment{name, len(o.aliases) > 0, x.aliases.payments})
	}
	note(true)
	if len(o.aliases) == 0 {
		note(false)
		x.lastPlain[payer] = x.aliases.payments
	}
}
