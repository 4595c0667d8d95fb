package client

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/tidewell/quayside/internal/core/frame"
)

var qualified = regexp.MustCompile(`(?s)^(?:#([\w-]{21}[AQgw])|(.+) )@(\d+)(?:/\d)?$`)

// InvoiceOf returns the invoice that a payment's reference stands for. A reference serves its payer only once, so an
// invoice's number may be posted with its payee's, and with that of a part: to account 42, "1001 @42" and "1001 @42/2"
// are both invoice "1001". A number that leaves no room for those comes back as a digest, as from [ReferenceOf].
func InvoiceOf(reference string, payee uint64) string {
	for strings.Contains(reference, "@") {
		match := qualified.FindStringSubmatch(reference)
		if match == nil || match[3] != strconv.FormatUint(payee, 10) {
			break
		} else if match[1] != "" {
			digest, _ := base64.RawURLEncoding.DecodeString(match[1]) // the pattern has checked it
			return "sha256:" + hex.EncodeToString(digest)
		}
		reference = match[2]
	}
	return reference
}

// ShortReference returns what is posted for a reference that ends in its payee's number. If "März @42" were hashed whole,
// [InvoiceOf] could not read it, so only "März" is. Any other reference comes back as it is.
func ShortReference(reference string, payee uint64) string {
	if !strings.Contains(reference, "@") || ReferenceOf(reference) == reference {
		return reference
	}
	match := qualified.FindStringSubmatch(reference)
	if match == nil || match[2] == "" || match[3] != strconv.FormatUint(payee, 10) {
		return reference
	}
	digest := sha256.Sum256([]byte(match[2]))
	return "#" + base64.RawURLEncoding.EncodeToString(digest[:frame.ReferenceDigestSize]) + reference[len(match[2])+1:]
}

// TidyReference returns a reference without what cannot be seen: spaces at its ends, odd or
// doubled spaces, invisible marks, and the choice between two codes for one letter.
// Commands and the app post that, so a signer refuses any other.
func TidyReference(reference string) string {
	plain := !strings.ContainsFunc(reference, func(r rune) bool { return r < ' ' || r > '~' })
	if plain && !strings.Contains(reference, "  ") {
		return strings.TrimSpace(reference)
	}
	visible := strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Cf, r) {
			return -1
		}
		return r
	}, reference)
	return norm.NFC.String(strings.Join(strings.Fields(visible), " "))
}
