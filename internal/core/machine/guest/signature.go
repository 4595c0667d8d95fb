//go:build guest

package main

import (
	"encoding/binary"

	"github.com/tidewell/quayside/internal/core/exchange/rules"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/machine/hostcall"
)

// signatures checks a frame's signature. Its twin is package sig, which gives the equations.
type signatures struct {
	terms [frame.MaxSignatures]term
}

// term is one transaction's part of the equation.
type term struct {
	r, key    [32]byte
	challenge [64]byte
}

const (
	coefficientSize     = 16
	coefficientsPerHash = 64 / coefficientSize
)

// check reports whether a frame is well formed and authentic.
func (s *signatures) check(h *rules.Host, info *abi.FrameInfo, data []byte) bool {
	kind := frame.Kind(info.Kind)
	reader := frame.NewReader(kind, data)
	count := 0
	for tx := (frame.Entry{}); reader.Next(&tx); count++ {
		hostcall.Label(count + 1)
		t := &s.terms[count]
		if !h.SignerKey(info.First, tx.Key, &t.key) {
			return false
		}
		t.r = *tx.R(data)
		var hash hostcall.Hasher
		hash.Write(t.r[:])
		hash.Write(t.key[:])
		hash.Add(byte(kind.Domain()))
		hash.Write(info.Chain[:])
		hash.Write(tx.Body(data))
		hash.Sum(&t.challenge)
	}
	hostcall.Label(0)
	if !reader.Done() {
		return false
	}

	var sum, one [32]byte
	sum[0], one[0] = 1, 1 // the identity is the point with y = 1
	if kind == frame.Forced {
		return s.terms[0].addTo(&sum, &one) && hostcall.CheckSignature(&sum, frame.S(data))
	}
	return addAggregate(&sum, s.terms[:count]) && hostcall.CheckSignature(&sum, frame.S(data))
}

// addAggregate adds each term to sum, under its coefficient.
func addAggregate(sum *[32]byte, terms []term) bool {
	var seed [64 + 4]byte
	transcript((*[64]byte)(seed[:]), terms)
	var coefficients [64]byte
	for i := range terms {
		hostcall.Label(i + 1)
		if i%coefficientsPerHash == 0 {
			binary.LittleEndian.PutUint32(seed[64:], uint32(i/coefficientsPerHash))
			var hash hostcall.Hasher
			hash.Write(seed[:])
			hash.Sum(&coefficients)
		}
		var z [32]byte
		copy(z[:coefficientSize], coefficients[i%coefficientsPerHash*coefficientSize:])
		if !terms[i].addTo(sum, &z) {
			return false
		}
	}
	hostcall.Label(0)
	return true
}

func transcript(digest *[64]byte, terms []term) {
	// The guest holds no strings, so sig.AggregateDomain is spelled in numbers.
	var domain [20]byte
	binary.LittleEndian.PutUint64(domain[0:], 0x6564697379617571) // "quayside"
	binary.LittleEndian.PutUint64(domain[8:], 0x616765726767612f) // "/aggrega"
	binary.LittleEndian.PutUint32(domain[16:], 0x312f6574)        // "te/1"
	var hash hostcall.Hasher
	hash.Write(domain[:])
	for i := range terms {
		hash.Write(terms[i].challenge[:])
	}
	hash.Sum(digest)
}

// addTo adds [z]R + [z·h]A to sum, and reports whether R and A are points.
// Reducing z·h drops a multiple of A's small-order part, which the cofactor would clear anyway.
func (t *term) addTo(sum, z *[32]byte) bool {
	var zh [32]byte
	hostcall.ScalarMul(&zh, &t.challenge, z)
	return hostcall.PointMulAdd(sum, z, &t.r) && hostcall.PointMulAdd(sum, &zh, &t.key)
}
