// Package vector does hashing and Ed25519 arithmetic on many values at once, on
// x86-64 processors. Callers take [Best], and where that is nil use a library
// that gives the same answers.
//
// Each 64-bit lane of a vector works on a different value. A field element is
// five limbs of 51 bits, so five vectors hold eight elements. No lane ever needs
// another's result, so the Go code here mostly arranges independent work: 32
// points to decode together, or eight windows of a sum to add up.
//
// That code is the same for every processor, and only the [Kernels] under it
// differ. With AVX-512 a limb is an integer, and IFMA's 52-bit multiply-add
// gives eight products at once. With AVX2 a limb is a double, and fused
// multiply-add gives four products, each exactly, in two halves.
//
// The kernels are written by the program in gen. They handle public data only,
// and are not constant-time.
package vector

//go:generate go -C gen run . -out ../kernels_amd64.s -stubs ../kernels_amd64.go -pkg vector

// Kernels is the assembly for one instruction set.
type Kernels struct {
	Name string
	// MinTerms is where a sum's fixed cost starts to pay, against a library. It is measured.
	MinTerms int

	field      fieldKernels
	addPoints  func(p, q, twiceD *uint64)
	accumulate func(p, table *uint64, indexes *uint32, rows int)
	sha512x8   func(state *[8][lanes]uint64, digests *[lanes][64]byte, blocks *[lanes]*[blockBytes]byte, fresh *[lanes]uint64)
	// These are nil where a library, or plain Go, does as well.
	sha256x16  func(out, in *byte, n int)
	xorEntries func(pages *[256]*byte, absent *byte, marks *[256]uint64, entries *byte, limit int) int

	constants
}

// Available lists the kernels that this processor can run, the fastest first.
// GODEBUG=cpu.avx512f=off takes away one set, and cpu.fma=off the other.
var Available = available()

// Best is the kernels to use, or nil. To measure without them, clear it before any hashing begins.
var Best = func() *Kernels {
	if len(Available) == 0 {
		return nil
	}
	return Available[0]
}()
