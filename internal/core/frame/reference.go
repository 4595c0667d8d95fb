package frame

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"strings"
)

// Sizes of a reference.
const (
	// MaxReferenceText is the longest reference that is carried readably. A UUID fits.
	MaxReferenceText = 36
	// ReferenceDigestSize is how much of its SHA-256 stands for any other.
	ReferenceDigestSize = 16
)

// CapsEdition is the first of the rules that reads [Op.Capped].
const CapsEdition = 3

// The forms of a reference, which are also the flags of its transfer.
const (
	noReference     = 0
	textReference   = 1
	digestReference = 2
)

// digestPrefix starts the text of a digest, which is then too long to be taken for a readable reference.
const digestPrefix = "sha256:"

// Reference is the payer's name for a payment, such as an invoice's number. The
// zero value is none. Equal references compare equal.
type Reference struct {
	form, size uint8
	bytes      [MaxReferenceText]byte
}

// NewReference returns the reference that a text stands for, which is none if
// the text is empty. Short printable ASCII is carried as it is, and anything
// else as a digest. It undoes [Reference.String].
func NewReference(text string) Reference {
	var r Reference
	if text == "" {
		return r
	}
	if len(text) <= MaxReferenceText && printable([]byte(text)) {
		r.form, r.size = textReference, uint8(copy(r.bytes[:], text))
		return r
	}
	r.form, r.size = digestReference, ReferenceDigestSize
	digest, _ := hex.DecodeString(strings.TrimPrefix(text, digestPrefix))
	copy(r.bytes[:r.size], digest)
	if r.String() != text {
		sum := sha256.Sum256([]byte(text))
		copy(r.bytes[:r.size], sum[:])
	}
	return r
}

// IsZero reports whether there is no reference.
func (r Reference) IsZero() bool { return r.form == noReference }

// String returns a readable reference as it is, and a digest as "sha256:" and 32 hex digits.
func (r Reference) String() string {
	if r.form == digestReference {
		return digestPrefix + hex.EncodeToString(r.bytes[:r.size])
	}
	return string(r.bytes[:r.size])
}

// Text returns a readable reference's bytes, and none for a digest.
func (r *Reference) Text() []byte {
	if r.form != textReference {
		return nil
	}
	return r.bytes[:r.size]
}

// DigestStart returns the first 8 bytes of a digest, little-endian.
func (r *Reference) DigestStart() uint64 { return binary.LittleEndian.Uint64(r.bytes[:]) }

// Spell writes bytes that no other reference shares, and returns how many: its form, and its text or digest.
func (r *Reference) Spell(dst *[1 + MaxReferenceText]byte) int {
	dst[0] = r.form
	return 1 + copy(dst[1:], r.bytes[:r.size])
}

func printable(text []byte) bool {
	for _, b := range text {
		if b < ' ' || b > '~' {
			return false
		}
	}
	return true
}

func appendReference(dst []byte, r *Reference) []byte {
	if r.form == textReference {
		dst = append(dst, r.size)
	}
	return append(dst, r.bytes[:r.size]...)
}

func (c *cursor) reference(r *Reference, form uint8) {
	c.edition = max(c.edition, 1)
	size := ReferenceDigestSize
	if form == textReference {
		size = int(c.byte())
	}
	if size == 0 || size > MaxReferenceText {
		c.fail(flawReference)
		return
	}
	if !c.skip(size) {
		return
	}
	r.form, r.size = form, uint8(size)
	copy(r.bytes[:], c.data[c.at-size:c.at])
	if form == textReference && !printable(r.bytes[:size]) {
		c.fail(flawReference)
	}
}
