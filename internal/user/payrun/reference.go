package payrun

import (
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

	"github.com/tidewell/quayside/client"
)

// paddedDigits is the longest number from which a spreadsheet is expected to have taken leading zeros.
const paddedDigits = 10

const noBreakSpace = 0xa0 // in Windows-1252

// qualified is what goes on the chain for a payee whose invoice number the payer has already used for another.
func qualified(invoice string, payee uint64) string {
	return client.ShortReference(spelledOut(invoice, payee), payee)
}

func spelledOut(invoice string, payee uint64) string {
	return invoice + " @" + strconv.FormatUint(payee, 10)
}

// withoutPayee undoes spelledOut. Unlike [client.InvoiceOf], it keeps an invoice's parts apart.
func withoutPayee(reference string, payee uint64) string {
	return strings.TrimSuffix(reference, spelledOut("", payee))
}

// qualifiedForms appends [qualified], and the hash of both together that an earlier release posts in its place.
func qualifiedForms(to []string, invoice string, payee uint64) []string {
	ours, theirs := qualified(invoice, payee), spelledOut(invoice, payee)
	if ours == theirs {
		return append(to, ours)
	}
	return append(to, ours, theirs)
}

// fold returns what a reference has in common with its variants.
func fold(reference string) string {
	if isNumber(reference) {
		return "0" + strings.TrimLeft(reference, "0")
	}
	return strings.ToLower(reference)
}

// variants appends a reference, and how it may have been spelled in a copy that somebody typed again or a spreadsheet saved.
// original is what [unmangled] made of it.
func variants(to []string, reference, original string) []string {
	to = append(to, reference)
	if reference == "" {
		return to
	}
	add := func(variant string) {
		if variant != reference && variant != to[len(to)-1] && variant != "" {
			to = append(to, variant)
		}
	}
	if isNumber(reference) {
		bare := strings.TrimLeft(reference, "0")
		for add(bare); len(bare) < paddedDigits; add(bare) {
			bare = "0" + bare
		}
		return to
	}
	lower := strings.ToLower(reference)
	first, size := utf8.DecodeRuneInString(lower)
	add(lower)
	add(string(unicode.ToUpper(first)) + lower[size:])
	add(strings.ToUpper(reference))
	add(original)
	add(mangled(reference))
	return to
}

// mangled does what a spreadsheet does to UTF-8 that it takes for Windows-1252: "März" becomes "MÃ¤rz". ASCII gives "".
func mangled(text string) string {
	if utf8.RuneCountInString(text) == len(text) {
		return ""
	}
	var misread []rune
	for _, b := range []byte(text) {
		r := charmap.Windows1252.DecodeByte(b)
		if r == utf8.RuneError { // Windows passes on the five bytes that have no letter
			r = rune(b)
		}
		misread = append(misread, r)
	}
	return client.TidyReference(string(misread))
}

// unmangled undoes [mangled]. Other text gives "".
// It needs the text from before [client.TidyReference], since the second half of "í" becomes an invisible mark, and that of "à" an odd space.
func unmangled(text string) string {
	if utf8.RuneCountInString(text) == len(text) {
		return ""
	}
	var original []byte
	for _, r := range text {
		b, ok := charmap.Windows1252.EncodeRune(r)
		if r <= unicode.MaxLatin1 { // those five bytes too
			b, ok = byte(r), true
		}
		if !ok {
			return ""
		}
		original = append(original, b)
	}
	if !utf8.Valid(original) {
		original = append(original, noBreakSpace) // a cell's last one is trimmed
	}
	if !utf8.Valid(original) {
		return ""
	}
	return client.TidyReference(string(original))
}

func isNumber(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }
