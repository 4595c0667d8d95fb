package client

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"

	"github.com/tidewell/quayside/internal/core/frame"
)

// PayUnlessSimilar is [Pay], but the chain also refuses it if the same payee has been paid the same amount under
// another spelling of the reference's [InvoiceOf], by a transfer that carried aliases: see [ErrSimilar]. It needs edition 2 of the rules.
//
// After is 0 unless you know that the payment is none of the chain's first so many with a reference.
// Each alias costs as much work as the reference, so 64 such payments always fit a transaction.
func PayUnlessSimilar(to uint64, asset uint16, amount uint64, reference string, after uint64) Op {
	op, aliases := Pay(to, asset, amount, reference), AliasesOf(InvoiceOf(reference, to))
	if op.Aliases.Count == longReference { // release 0.3.0 hashed it whole, with this alias
		op.Reference, aliases = frame.NewReference(ShortReference(reference, to)), append(aliases[:min(len(aliases), frame.MaxAliases-1)], AliasesOf(reference)[0])
	}
	if CheckLetters(reference) != nil {
		op.Aliases.Count = unknownAliases
	} else if op.HasReference() && op.Aliases.Count != untidyReference {
		op.Aliases.Count, op.Aliases.After = uint8(copy(op.Aliases.Names[:], aliases)), after
		op.Hint = HintOf(reference, to, true)
	}
	return op
}

// No operation has these counts of aliases. They mark one that no signer sends.
const (
	unknownAliases = frame.MaxAliases + 1 + iota
	untidyReference
	longReference
)

var unsendable = map[uint8]error{
	unknownAliases:  errUnknownLetter,
	untidyReference: errors.New("the reference has odd spaces or marks that cannot be seen, so a command would post another; use TidyReference"),
	longReference:   errors.New("the reference would be hashed together with its payee's number, so a command would post another; use ShortReference"),
}

var errUnknownLetter = errors.New("the reference has a character that is not in Unicode " + unicode.Version + ", so its other spellings are unknown; leave that out")

// CheckLetters refuses a reference of which a program with a later Unicode could make other aliases.
func CheckLetters(reference string) error {
	if strings.ContainsFunc(reference, func(r rune) bool { return unicode.Is(unicode.Cn, r) }) {
		return errUnknownLetter
	}
	return nil
}

var (
	plainNumber   = regexp.MustCompile(`^\d[\d.,' ]*$`)
	fractionZeros = regexp.MustCompile(`([.,]\d*?)0+$`)
	separators    = strings.NewReplacer(".", "", ",", "", "'", "", " ", "")
)

// AliasesOf returns one to three hashes of what retyping leaves of a reference: its letters and digits, whatever their case,
// accents and punctuation. "Inv 2027/07" has those of "INV2027-7", which keeps its numbers apart, and of "INV202707".
// A plain number has another, without the zeros that a spreadsheet adds or drops at either end.
func AliasesOf(reference string) []uint64 {
	reference = capitals(reference)
	var numbers, all []rune
	inNumber, afterNumber, leading := false, false, false
	for _, r := range reference {
		digit := unicode.IsDigit(r)
		if digit && !inNumber && afterNumber {
			numbers = append(numbers, '-')
		}
		inNumber, leading = digit, (leading || !inNumber) && r == '0'
		if !digit && !unicode.IsLetter(r) {
			continue
		}
		all, afterNumber = append(all, r), digit
		if !leading {
			numbers = append(numbers, r)
		}
	}
	spellings := []string{string(numbers), string(all)}
	if plainNumber.MatchString(reference) {
		spellings = append(spellings, strings.TrimLeft(separators.Replace(fractionZeros.ReplaceAllString(reference, "$1")), "0"))
	}
	var aliases []uint64
	for i, spelling := range spellings {
		if !slices.Contains(spellings[:i], spelling) {
			sum := sha256.Sum256([]byte(spelling))
			aliases = append(aliases, binary.LittleEndian.Uint64(sum[:]))
		}
	}
	return aliases
}

// HintOf returns the hint of a payment with aliases or without, or 0 if it needs none. The rules can compare spellings
// only where they can read them, and a hint stands in for a text that is hashed: see docs/programmers/signing.md.
func HintOf(reference string, payee uint64, withAliases bool) uint64 {
	invoice := InvoiceOf(reference, payee)
	if digest := frame.NewReference(invoice); len(invoice) > frame.MaxReferenceText && digest.String() == invoice {
		return digest.DigestStart()
	}
	if withAliases { // release 0.3.0 hashed it whole
		if whole := frame.NewReference(invoice + " @" + strconv.FormatUint(payee, 10)); whole.Text() == nil {
			return whole.DigestStart()
		}
	} else if ReferenceOf(reference) != reference && CheckLetters(invoice) == nil {
		return AliasesOf(invoice)[0]
	}
	return 0
}

// capitals goes by way of small letters, since ẞ is its own capital and ß has "SS".
func capitals(text string) string {
	if utf8.RuneCountInString(text) == len(text) {
		return strings.ToUpper(text)
	}
	return cases.Upper(language.Und).String(cases.Lower(language.Und).String(norm.NFKD.String(text)))
}
