package app

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"strings"
)

// A spare key's code is a secret and the start of its SHA-256, in Crockford's base 32. src/spare.ts writes it.
const (
	secretBytes = 16
	checkBytes  = 4
	spareDomain = "quayside spare key 1\x00"
)

var (
	crockford  = base32.NewEncoding("0123456789ABCDEFGHJKMNPQRSTVWXYZ")
	lookalikes = strings.NewReplacer("O", "0", "I", "1", "L", "1", "-", "")
)

// SpareKey returns the key of a code that the app has printed. No error quotes the code.
func SpareKey(code string) (ed25519.PrivateKey, error) {
	raw, err := crockford.DecodeString(lookalikes.Replace(strings.ToUpper(strings.Join(strings.Fields(code), ""))))
	if err != nil || len(raw) != secretBytes+checkBytes {
		return nil, errors.New("a spare key is 32 letters and digits, in 8 groups of 4")
	}
	secret := raw[:secretBytes]
	if sum := sha256.Sum256(secret); !bytes.HasPrefix(sum[:], raw[secretBytes:]) {
		return nil, errors.New("the spare key has a typing error: compare it with the paper")
	}
	seed := sha256.Sum256(append([]byte(spareDomain), secret...))
	return ed25519.NewKeyFromSeed(seed[:]), nil
}
