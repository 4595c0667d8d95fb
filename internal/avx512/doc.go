// Package avx512 does hashing and Ed25519 arithmetic on 8 or 16 values at once,
// on processors with AVX-512 IFMA. Callers test [Enabled], and otherwise use a
// library that gives the same answers.
//
// Each 64-bit lane of a vector works on a different value. A field element is
// five limbs of 51 bits, so five vectors hold eight elements, and IFMA's 52-bit
// multiply-add gives eight products for the price of one. No lane ever needs
// another's result, so the Go code here mostly arranges independent work: 32
// points to decode together, or eight buckets of similar size to add up.
//
// The kernels are written by the program in gen. They handle public data only,
// and are not constant-time.
package avx512

//go:generate go -C gen run . -out ../kernels_amd64.s -stubs ../kernels_amd64.go -pkg avx512

import "golang.org/x/sys/cpu"

// Enabled says whether this package may be used. To measure without it, set
// GODEBUG=cpu.avx512f=off, or clear Enabled before any hashing begins.
var Enabled = built && cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA
