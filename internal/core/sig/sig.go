// Package sig checks Ed25519 signatures: one at a time, in batches, and
// half-aggregated as they are posted.
//
// Every check uses the cofactored rule of ZIP-215, so all of them accept the
// same signatures. With B the base point, A a key and h = SHA-512(R ‖ A ‖ M),
// a signature (R, s) is valid if s is below the group order and
//
//	[8]([s]B − R − [h]A) = 0
//
// A frame keeps the R of each of its signatures, and a single s = Σ zᵢ·sᵢ.
// The 128-bit coefficients depend on everything in the frame, so that no
// signer can choose values that cancel another's:
//
//	T = SHA-512("quayside/aggregate/1" ‖ h₀ ‖ h₁ ‖ …)
//	z₄ⱼ ‖ z₄ⱼ₊₁ ‖ z₄ⱼ₊₂ ‖ z₄ⱼ₊₃ = SHA-512(T ‖ u32 j)
//	[8]([s]B − Σ [zᵢ]Rᵢ − Σ [zᵢ·hᵢ]Aᵢ) = 0
//
// A [Checker] adds many such equations, each times a secret random weight, and
// tests the sum with one multi-scalar multiplication. Everything here works on
// public data, and nothing is constant-time.
package sig

import (
	"crypto/sha512"
	"encoding/binary"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// AggregateDomain starts the hash from which a frame's coefficients come.
const AggregateDomain = "quayside/aggregate/1"

const (
	coefficientBytes    = 16
	coefficientsPerHash = sha512.Size / coefficientBytes
)

// Challenge is a signature's h: SHA-512(R ‖ key ‖ message).
type Challenge = [sha512.Size]byte

var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// Verify reports whether signature is key's over message. A key or signature
// of the wrong length is invalid. Anyone can sign for a key that is not
// [UsableKey], so such keys must be refused where they are registered.
func Verify(key, message, signature []byte) bool {
	return len(key) == ed25519.PublicKeySize && ed25519.VerifyWithOptions(key, message, signature, zip215)
}

// UsableKey reports whether key is a point on the curve, and not of small order.
func UsableKey(key *[32]byte) bool {
	var point curve.EdwardsPoint
	_, err := point.SetCompressedY((*curve.CompressedEdwardsY)(key))
	return err == nil && !point.IsSmallOrder()
}

// ChallengeOf returns the h of a signature that starts with r.
func ChallengeOf(r, key *[32]byte, message []byte) Challenge {
	var small [256]byte
	return sha512.Sum512(append(append(append(small[:0], r[:]...), key[:]...), message...))
}

// Aggregate returns the s of a frame, from the h and s of each of its signatures.
func Aggregate(challenges []Challenge, scalars [][32]byte) [32]byte {
	var room [len(AggregateDomain) + 256*sha512.Size]byte // a full frame's transcript stays on the stack
	transcript := sha512.Sum512(appendTranscript(room[:0], challenges))
	var (
		sum   wide
		block Challenge
		seed  = make([]byte, 0, sha512.Size+4)
	)
	for i := range challenges {
		if i%coefficientsPerHash == 0 {
			block = sha512.Sum512(appendSeed(seed, &transcript, i/coefficientsPerHash))
		}
		s := scalarOf(&scalars[i])
		sum.addProduct(coefficient(&block, i), &[8]uint64{s[0], s[1], s[2], s[3]})
	}
	return sum.reduce().bytes()
}

func appendTranscript(dst []byte, challenges []Challenge) []byte {
	dst = append(dst, AggregateDomain...)
	for i := range challenges {
		dst = append(dst, challenges[i][:]...)
	}
	return dst
}

func appendSeed(dst []byte, transcript *Challenge, block int) []byte {
	return binary.LittleEndian.AppendUint32(append(dst, transcript[:]...), uint32(block))
}

// coefficient returns zᵢ, given the hash that holds it.
func coefficient(block *Challenge, i int) factor {
	z := block[i%coefficientsPerHash*coefficientBytes:]
	return factor{binary.LittleEndian.Uint64(z), binary.LittleEndian.Uint64(z[8:])}
}
