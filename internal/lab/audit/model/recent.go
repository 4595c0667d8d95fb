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

func hashed(o *op) bool { return o.flags&textFlag == 0 || shortForm.MatchString(o.reference) }

func folded(reference string) (text string) {
	parts := words.FindAllString(strings.ToUpper(payeeEnding.ReplaceAllString(reference, "")), -1)
	for i, part := range parts {
		if i > 0 && part < "A" && parts[i-1] < "A" {
			text += "-"
		}
		text += strings.TrimLeft(part, "0")
	}
	return text
}

// spellings are a payment's names in the first table.
func spellings(o *op) (names []string) {
	if o.flags&textFlag == 0 {
		names = append(names, "H"+o.reference[:hintBytes])
	} else {
		names = append(names, "F"+folded(o.reference))
	}
	if o.hint != "" {
		names = append(names, "H"+o.hint)
	}
	if hashed(o) && len(o.aliases) > 0 {
		names = append(names, "H"+o.aliases[0])
	}
	return names
}

// outline is one of its two in the second table. The other is "*".
func outline(o *op) string {
	if hashed(o) {
		return "#"
	}
	text, _, _ := strings.Cut(o.reference, "@")
	return "L" + strings.NewReplacer("0", "", "-", "").Replace(folded(text))
}

func (x *Exchange) recentName(payer uint64, o *op, text string, byText bool) (string, recentRow) {
	le := binary.LittleEndian
	name := string(le.AppendUint16(le.AppendUint32(le.AppendUint32(le.AppendUint64(nil, o.amount), uint32(payer)), uint32(o.target)), o.asset)) + text
	sum := sha512.Sum512([]byte(name))
	return name, recentRow{byText, le.Uint64(sum[:]) % min(recentRows, x.terms.Room.References)}
}

func (x *Exchange) hasRecentTwin(payer uint64, o *op, from uint64) bool {
	search := func(text string, byText bool) bool {
		name, row := x.recentName(payer, o, text, byText)
		newer := slices.DeleteFunc(slices.Clone(x.recent[row]), func(p recentPayment) bool { return p.number < from })
		return !byText && len(newer) == recentPerRow || slices.ContainsFunc(newer, func(p recentPayment) bool { return p.name == name && p.aliased != (len(o.aliases) > 0) })
	}
	last, paidPlainly := x.lastPlain[payer]
	return slices.ContainsFunc(spellings(o), func(text string) bool { return search(text, true) }) ||
		o.checked && paidPlainly && last >= from && search("*", false) && (hashed(o) || search("#", false) || search(outline(o), false))
}

func (x *Exchange) noteRecent(payer uint64, o *op) {
	if x.terms.Edition < 3 {
		return
	}
	note := func(text string, byText bool) {
		name, row := x.recentName(payer, o, text, byText)
		kept := x.recent[row]
		x.recent[row] = append(kept[max(0, len(kept)+1-recentPerRow):], recentPayment{name, len(o.aliases) > 0, x.aliases.payments})
	}
	for _, text := range spellings(o) {
		note(text, true)
	}
	if len(o.aliases) == 0 {
		note("*", false)
		note(outline(o), false)
		x.lastPlain[payer] = x.aliases.payments
	}
}
