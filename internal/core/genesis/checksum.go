package genesis

import (
	"crypto/sha256"
	"errors"
	"strings"
)

// ErrChecksum means that an address was not copied as it was shown.
var ErrChecksum = errors.New("the address has a typing error: its capital letters are a checksum, which does not match; copy it again")

// ErrNoChecksum means that an address is all in one case, so that nothing would show a typing error in it.
var ErrNoChecksum = errors.New("the address has no checksum, so a typing error in it would go unnoticed; give it with its capitals, as `quayside key show` prints it")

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

// checkCapitals refuses a spelling of the address that is in mixed case, and is not its checksum.
func (a Address) checkCapitals(text string) error {
	if strings.ContainsAny(text, "abcdef") && strings.ContainsAny(text, "ABCDEF") && text != a.Checksummed() {
		return ErrChecksum
	}
	return nil
}

// ParseAddress reads an address that a program wrote. In mixed case it must be
// [Address.Checksummed]. Hex in one case has no checksum, and is taken as it is.
func ParseAddress(text string) (Address, error) {
	var a Address
	if err := a.UnmarshalText([]byte(text)); err != nil {
		return Address{}, err
	}
	return a, nil
}

// ParseChecksummed reads an address that a person may have typed, which must be [Address.Checksummed].
func ParseChecksummed(text string) (Address, error) {
	a, err := ParseAddress(text)
	if err == nil && text != a.Checksummed() {
		return Address{}, ErrNoChecksum
	}
	return a, err
}
