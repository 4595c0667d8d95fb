package rules

import (
	"encoding/binary"

	"github.com/tidewell/quayside/internal/core/frame"
)

// Aliases guard only against payments that carry some. A person's payment does and a program's may not, so if the two spell one
// invoice differently, neither sees the other. The rules therefore fold each reference themselves, and keep the latest
// in a small table. A payment is refused only for one of the other sort, so programs' ids are still compared exactly.
// A hash cannot be folded, so there they go by what its payer says: a first alias, or [frame.Op.Hint].
//
// Folding cannot match every spelling, and the table forgets. So a second table has the payments without aliases under looser
// names, for a payer that has compared all up to some number itself: see [frame.Aliases.Checked]. That one never forgets unnoticed.

const (
	recentRows = 1 << 17
	// RecentCells is the most that the two tables have.
	RecentCells = 2 * recentRows

	moneySize = 8 + 4 + 4 + 2 // amount, payer, payee, asset
	// shortHashSize is that of "#" and a digest in base64.
	shortHashSize = 1 + 22
	smallLetter   = 'a' - 'A'
)

// recentCell has the last payments whose names lead to it, newest first.
type recentCell [4]recentPayment

type recentPayment struct {
	mark uint64 // of its name, with the lowest bit set if it carried aliases
	next uint64 // 1 + the number of its reference
}

// recentPlace is where a transfer goes in a table.
type recentPlace struct{ index, mark uint64 }

// recentClaim is a transfer on its way into the tables.
type recentClaim struct {
	// spelling is its money, and then the rest of the name that is being made.
	spelling [moneySize + 1 + frame.MaxReferenceText]byte
	aliased  uint64 // 1 or 0
	rows     uint64
	places   [4]recentPlace
	count    int
}

// What follows the money in a name starts with one of these.
const (
	foldedText = 'F'
	hashStart  = 'H'
	looseText  = 'L'
	anyHash    = '#'
	anyText    = '*'
)

func (t *terms) recentRows() uint64 { return min(uint64(t.referenceRoom), recentRows) }

func (c *recentClaim) rest() []byte { return c.spelling[moneySize+1:] }

// name adds a place, from so many bytes of rest. The two tables' rows lie in turn.
func (c *recentClaim) name(table uint64, form byte, size int) *recentPlace {
	c.spelling[moneySize] = form
	name, p := digestOf(c.spelling[:moneySize+1+size]), &c.places[c.count]
	p.index, p.mark = recentRegion+name.low%c.rows*2+table, name.high&^1|c.aliased
	c.count++
	return p
}

func (c *recentClaim) nameHash(start uint64) {
	binary.LittleEndian.PutUint64(c.rest(), start)
	c.name(0, hashStart, 8)
}

// hasRecentTwin names a transfer, and reports whether there is one of the other sort that its payer has not ruled out.
func (x *exchange) hasRecentTwin(c *recentClaim, t *terms, op *frame.Op) bool {
	binary.LittleEndian.PutUint64(c.spelling[:], op.Amount)
	binary.LittleEndian.PutUint32(c.spelling[8:], x.account)
	binary.LittleEndian.PutUint32(c.spelling[12:], uint32(op.Account))
	binary.LittleEndian.PutUint16(c.spelling[16:], op.Asset)
	c.aliased, c.rows = uint64(min(op.Aliases.Count, 1)), t.recentRows()
	text, from := op.Reference.Text(), t.forgotten
	if len(text) == 0 {
		c.nameHash(op.Reference.DigestStart())
	} else {
		c.name(0, foldedText, fold(c.rest(), withoutPayee(text)))
	}
	if op.Hint != 0 {
		c.nameHash(op.Hint)
	}
	if op.Aliases.Count > 0 {
		if from = max(from, op.Aliases.After); isHashed(text) {
			c.nameHash(op.Aliases.Names[0])
		}
	}
	for i := range c.count {
		if twin, _ := x.searchRecent(&c.places[i], from); twin {
			return true
		}
	}
	return op.Aliases.Count > 0 && op.Aliases.Checked && x.hasPaidPlainly(from) && x.mayBeOvertaken(c, text, from)
}

// mayBeOvertaken reports whether an equal payment without aliases, from a number on, could be for a checked transfer's invoice.
func (x *exchange) mayBeOvertaken(c *recentClaim, text []byte, from uint64) bool {
	mayHave := func(form byte, size int) bool {
		found, unknown := x.searchRecent(c.name(1, form, size), from)
		c.count-- // it does not enter that table
		return found || unknown
	}
	return mayHave(anyText, 0) && (isHashed(text) || mayHave(anyHash, 0) || mayHave(looseText, loosen(c.rest(), text)))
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
	if op.Aliases.Count == 0 {
		x.host.editKeyring(x.account).plainNext = t.references + 1
		c.name(1, anyText, 0)
		if text := op.Reference.Text(); isHashed(text) {
			c.name(1, anyHash, 0)
		} else {
			c.name(1, looseText, loosen(c.rest(), text))
		}
	}
	for i := range c.count {
		x.pushRecent(&c.places[i], t)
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

// loosen writes the letters, as capitals, and the digits but 0 that come before any "@". Texts that share an alias agree in those.
func loosen(dst, text []byte) (n int) {
	for _, b := range text {
		switch capital := b &^ smallLetter; {
		case b == '@':
			return n
		case capital-'A' <= 'Z'-'A':
			dst[n], n = capital, n+1
		case b-'1' <= '9'-'1':
			dst[n], n = b, n+1
		}
	}
	return n
}
