package client

import (
	"encoding/base64"
	"encoding/hex"
	"regexp"
	"strconv"
	"strings"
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
