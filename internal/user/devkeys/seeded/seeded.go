// Package seeded derives the keys of generated populations. Anyone who knows the seed has them.
package seeded

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
)

// PrivateKey returns the key that an account has in any population with that seed.
func PrivateKey(seed, account uint64) ed25519.PrivateKey {
	secret := Derive("key", seed, account)
	return ed25519.NewKeyFromSeed(secret[:])
}

// Derive returns a secret that anyone can work out from its arguments.
func Derive(purpose string, seed, number uint64) [32]byte {
	var buffer [55]byte // one block of SHA-256
	input := append(append(buffer[:0], "quayside/workload/"...), purpose...)
	return sha256.Sum256(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(input, seed), number))
}
