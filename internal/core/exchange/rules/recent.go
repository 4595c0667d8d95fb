package rules

import (
	"encoding/binary"

	"github.com/tidewell/quayside/internal/core/frame"
)

// Aliases guard only against payments that carry some. A person's payment does and a program's may not, so if the two spell one
// invoice differently, neither sees the other. The rules therefore fold each readable reference themselves, and keep the latest
// in a small table. A payment is refused only for one of the other sort, so programs' ids are still compared exactly.

// RecentCells is the most that the table has.
const RecentCells = 1 << 18

// recentCell has the last payments whose folded names lead to it, newest first.
type recentCell [4]recentPayment

type recentPayment struct {
	mark uint64 // of its folded name, with the lowest bit set if it carried aliases
	next uint64 // 1 + the number of its reference
}

// recentClaim is where a transfer goes in the table. Its index is 0 if its reference is a digest.
type recentClaim struct{ index, mark uint64 }

func (t *terms) recentCells() uint64 { return min(uint64(t.referenceRoom), RecentCells) }

// hasRecentTwin names a transfer, and reports whether the table has one of the other sort that its payer has not ruled out.
func (x *exchange) hasRecentTwin(c *recentClaim, t *terms, op *frame.Op) bool {
	const head = 8 + 4 + 4 + 2 // amount, payer, payee, asset
	text := op.Reference.Text()
	if len(text) == 0 {
		return false
	}
	var spelling [head + frame.MaxReferenceText]byte
	binary.LittleEndian.PutUint64(spelling[:], op.Amount)
	binary.LittleEndian.PutUint32(spelling[8:], x.account)
	binary.LittleEndian.PutUint32(spelling[12:], uint32(op.Account))
	binary.LittleEndian.PutUint16(spelling[16:], op.Asset)
	name := digestOf(spelling[:head+fold(spelling[head:], withoutPayee(text))])
	c.index, c.mark = recentRegion+name.low%t.recentCells(), name.high&^1|uint64(min(op.Aliases.Count, 1))

	var recent recentCell
	x.host.Load(c.index, raw(&recent))
	for i := range recent {
		if recent[i].mark == c.mark^1 && recent[i].next > t.forgotten && (op.Aliases.Count == 0 || recent[i].next > op.Aliases.After) {
			return true
		}
	}
	return false
}

// noteRecent enters the payment whose reference is the next.
func (x *exchange) noteRecent(c *recentClaim, t *terms) {
	if c.index == 0 {
		return
	}
	recent := edit[recentCell](x.host, c.index)
	for i := len(recent) - 1; i > 0; i-- {
		recent[i] = recent[i-1]
	}
	recent[0].mark, recent[0].next = c.mark, t.references+1
	x.host.Commit()
}

func isDigit(b byte) bool { return b-'0' <= 9 }

// withoutPayee takes off an ending such as " @42".
func withoutPayee(text []byte) []byte {
	end := len(text)
	for end > 0 && isDigit(text[end-1]) {
		end--
	}
	if end >= 2 && end < len(text) && text[end-1] == '@' && text[end-2] == ' ' {
		return text[:end-2]
	}
	return text
}

// fold writes a text's letters as capitals, and its numbers without leading zeros and with a dash between two. So "Inv 2027/07"
// gives "INV2027-7". It returns the length, which is at most the text's.
func fold(dst, text []byte) (n int) {
	const smallLetter = 'a' - 'A'
	inNumber, afterNumber, leading := false, false, false
	for _, b := range text {
		digit, capital := isDigit(b), b&^smallLetter
		if digit && !inNumber && afterNumber {
			dst[n], n = '-', n+1
		}
		inNumber, leading = digit, (leading || !inNumber) && b == '0'
		switch {
		case capital-'A' <= 'Z'-'A':
			dst[n], n, afterNumber = capital, n+1, false
		case leading:
			afterNumber = true
		case digit:
			dst[n], n, afterNumber = b, n+1, true
		}
	}
	return n
}
