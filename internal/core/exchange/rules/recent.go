package rules

import (
	"encoding/binary"

	"github.com/tidewell/quayside/internal/core/frame"
)

// Aliases guard only against payments that carry some. A person's payment does and a program's may not, so if the two spell one
// invoice differently, neither sees the other. The rules therefore fold each reference themselves, and keep the latest
// in a small table. A payment is refused only for one of the other sort, so programs' ids are still compared exactly.
//
// Folding cannot match every spelling, and the table forgets. So a second table has the payments without aliases by their money
// alone, for a payer that has compared all up to some number itself: see [frame.Aliases.Checked]. That one never misses a payment.

const (
	recentRows = 1 << 17
	// RecentCells is the most that the two tables have.
	RecentCells = 2 * recentRows

	moneySize = 8 + 4 + 4 + 2 // amount, payer, payee, asset
	// shortHashSize is that of "#" and a digest in base64.
	shortHashSize = 1 + 22
)

// recentCell has the last payments whose names lead to it, newest first.
type recentCell [4]recentPayment

type recentPayment struct {
	mark uint64 // of its name, with the lowest bit set if it carried aliases
	next uint64 // 1 + the number of its reference
}

// recentPlace is where a transfer goes in a table.
type recentPlace struct{ index, mark uint64 }

type recentClaim struct{ byText, byMoney recentPlace }

func (t *terms) recentRows() uint64 { return min(uint64(t.referenceRoom), recentRows) }

// find lays the two tables' rows in turn.
func (p *recentPlace) find(t *terms, table uint64, spelling []byte, op *frame.Op) {
	name := digestOf(spelling)
	p.index, p.mark = recentRegion+name.low%t.recentRows()*2+table, name.high&^1|uint64(min(op.Aliases.Count, 1))
}

// hasRecentTwin names a transfer, and reports whether there is one of the other sort that its payer has not ruled out.
func (x *exchange) hasRecentTwin(c *recentClaim, t *terms, op *frame.Op) bool {
	var spelling [moneySize + frame.MaxReferenceText]byte
	binary.LittleEndian.PutUint64(spelling[:], op.Amount)
	binary.LittleEndian.PutUint32(spelling[8:], x.account)
	binary.LittleEndian.PutUint32(spelling[12:], uint32(op.Account))
	binary.LittleEndian.PutUint16(spelling[16:], op.Asset)
	size := 1
	if text := op.Reference.Text(); isHashed(text) {
		spelling[moneySize] = '#' // any two may be one invoice
	} else {
		size = fold(spelling[moneySize:], withoutPayee(text))
	}
	c.byText.find(t, 0, spelling[:moneySize+size], op)

	from := t.forgotten
	if op.Aliases.Count > 0 {
		from = max(from, op.Aliases.After)
	}
	twin, _ := x.searchRecent(&c.byText, from)
	if twin || op.Aliases.Count > 0 && (!op.Aliases.Checked || !x.hasPaidPlainly(from)) {
		return twin
	}
	if c.byMoney.find(t, 1, spelling[:moneySize], op); op.Aliases.Count == 0 {
		return false
	}
	twin, unknown := x.searchRecent(&c.byMoney, from)
	return twin || unknown
}

// searchRecent looks for a payment of the other sort, from a number on. If all of the row is as new, one may have been pushed out.
func (x *exchange) searchRecent(p *recentPlace, from uint64) (found, unknown bool) {
	var recent recentCell
	x.host.Load(p.index, raw(&recent))
	for i := range recent {
		found = found || recent[i].mark == p.mark^1 && recent[i].next > from
	}
	return found, recent[len(recent)-1].next > from
}

func (x *exchange) hasPaidPlainly(from uint64) bool {
	next := x.host.keyring(x.account).plainNext
	x.host.Commit()
	return next > from
}

// noteRecent enters the payment whose reference is the next.
func (x *exchange) noteRecent(c *recentClaim, t *terms, op *frame.Op) {
	x.pushRecent(&c.byText, t)
	if op.Aliases.Count == 0 {
		x.host.editKeyring(x.account).plainNext = t.references + 1
		x.pushRecent(&c.byMoney, t)
	}
}

func (x *exchange) pushRecent(p *recentPlace, t *terms) {
	recent := edit[recentCell](x.host, p.index)
	for i := len(recent) - 1; i > 0; i-- {
		recent[i] = recent[i-1]
	}
	recent[0].mark, recent[0].next = p.mark, t.references+1
	x.host.Commit()
}

// isHashed takes the text of a reference, which a digest lacks. An invoice that payees share can be posted as "#HASH@42".
func isHashed(text []byte) bool {
	return len(text) == 0 || len(text) > shortHashSize && text[0] == '#' && text[shortHashSize] == '@'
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
