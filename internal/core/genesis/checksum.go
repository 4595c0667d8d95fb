package genesis

import (
	"crypto/sha256"
	"errors"
	"strings"
)

// ErrChecksum means that an address was not copied as it was shown.
var ErrChecksum = errors.New("the address has a typing error: its capital letters are a checksum, which does not match; copy it again")

// Checksummed returns the address as it is shown to people: in hex, with digit i
// a capital if bit i of the address's SHA-256 is set, counting from the top.
// It has 24 letters on average, so about one typing error in 2^24 passes.
func (a Address) Checksummed() string {
	text, sum := []byte(a.String()), sha256.Sum256(a[:])
	for i, digit := range text {
		if digit >= 'a' && sum[i/8]<<(i%8)&0x80 != 0 {
			text[i] = digit - 'a' + 'A'
		}
	}
	return string(text)
}

// ParseAddress reads an address that a person gave. In mixed case it must be
// [Address.Checksummed]. Hex in one case has no checksum, and is taken as it is.
func ParseAddress(text string) (Address, error) {
	var a Address
	if err := a.UnmarshalText([]byte(text)); err != nil {
		return Address{}, err
	}
	if plain := a.String(); text != plain && text != strings.ToUpper(plain) && text != a.Checksummed() {
		return Address{}, ErrChecksum
	}
	return a, nil
}
