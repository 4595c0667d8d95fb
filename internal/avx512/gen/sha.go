package main

import (
	"math/big"
	"math/bits"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

// primeRoots returns the first 64 fractional bits of the k-th roots of the
// first n primes, which is where the SHA-2 constants come from.
func primeRoots(k, n int) (out []uint64) {
	for p := int64(2); len(out) < n; p++ {
		if !big.NewInt(p).ProbablyPrime(0) {
			continue
		}
		target, r := new(big.Int).Lsh(big.NewInt(p), uint(64*k)), new(big.Int)
		for bit := 70; bit >= 0; bit-- {
			if r.SetBit(r, bit, 1); new(big.Int).Exp(r, big.NewInt(int64(k)), nil).Cmp(target) > 0 {
				r.SetBit(r, bit, 0)
			}
		}
		out = append(out, r.And(r, new(big.Int).SetUint64(1<<64-1)).Uint64())
	}
	return
}

// sha2 is what SHA-256 and SHA-512 differ in.
type sha2 struct {
	add, ror, shr func(...operand.Op)
	sum0, sum1    [3]operand.U8
	sig0, sig1    [3]operand.U8
	splat         func(uint64) vec
}

func (s sha2) mix(x vec, r [3]operand.U8, last func(...operand.Op)) vec {
	a := do(s.ror, x, r[0])
	asm.VPTERNLOGD(operand.U8(0x96), do(s.ror, x, r[1]), do(last, x, r[2]), a)
	return a
}

// rounds runs the compression rounds on h. With w nil, k already includes the
// message schedule.
func (s sha2) rounds(h, w []vec, k []uint64) {
	for t := range k {
		r := func(i int) vec { return h[(i-t)&7] }
		pick := func(table operand.U8, x, y, z vec) vec {
			o := asm.ZMM()
			asm.VMOVDQA64(x, o)
			asm.VPTERNLOGD(table, z, y, o)
			return o
		}
		inc := func(dst, x vec) { s.add(x, dst, dst) }
		if w != nil {
			if t >= 16 {
				inc(w[t&15], s.mix(w[(t-15)&15], s.sig0, s.shr))
				inc(w[t&15], w[(t-7)&15])
				inc(w[t&15], s.mix(w[(t-2)&15], s.sig1, s.shr))
			}
			inc(r(7), w[t&15])
		}
		inc(r(7), s.splat(k[t]))
		inc(r(7), pick(0xca, r(4), r(5), r(6)))
		inc(r(7), s.mix(r(4), s.sum1, s.ror))
		inc(r(3), r(7))
		inc(r(7), pick(0xe8, r(0), r(1), r(2)))
		inc(r(7), s.mix(r(0), s.sum0, s.ror))
	}
}

func (s sha2) firstBlock(w []vec, iv, k []uint64) (h []vec) {
	for _, x := range iv {
		h = append(h, s.splat(x))
	}
	s.rounds(h, w, k)
	for i, x := range iv {
		s.add(s.splat(x), h[i], h[i])
	}
	return
}

func byteSwap(v []vec, lo, hi uint64) []vec {
	m := do(asm.VPUNPCKLQDQ, splat(lo), splat(hi))
	for _, z := range v {
		asm.VPSHUFB(m, z, z)
	}
	return v
}

// sha256x16 computes standard SHA-256 of n groups of sixteen 64-byte inputs.
func sha256x16() {
	asm.TEXT("sha256x16", 0, "func(out, in *byte, n int)")
	asm.Pragma("noescape")
	out, in := ptr("out"), ptr("in")
	s := sha2{asm.VPADDD, asm.VPRORD, asm.VPSRLD, [3]operand.U8{2, 13, 22}, [3]operand.U8{6, 11, 25}, [3]operand.U8{7, 18, 3}, [3]operand.U8{17, 19, 10},
		func(v uint64) vec { return splat32(uint32(v >> 32)) }}
	k, padded := primeRoots(3, 64), make([]uint64, 64)
	pad := [64]uint32{0: 1 << 31, 15: 512}
	for t := range pad {
		if t >= 16 {
			a, b, ror := pad[t-15], pad[t-2], bits.RotateLeft32
			pad[t] = pad[t-16] + pad[t-7] + (ror(a, -7) ^ ror(a, -18) ^ a>>3) + (ror(b, -17) ^ ror(b, -19) ^ b>>10)
		}
		padded[t] = k[t] + uint64(pad[t])<<32
	}
	const lo, hi = 0x0405060700010203, 0x0c0d0e0f08090a0b
	loop(func() {
		mid := s.firstBlock(byteSwap(loadBlocks16(in), lo, hi), primeRoots(2, 8), k)
		h := make([]vec, 8)
		for i := range h {
			h[i] = asm.ZMM()
			asm.VMOVDQA64(mid[i], h[i])
		}
		s.rounds(h, nil, padded)
		for i := range h {
			asm.VPADDD(mid[i], h[i], h[i])
		}
		storeDigests16(out, byteSwap(h, lo, hi))
		advance(1024, in)
		advance(512, out)
	})
}

// sha512x8 compresses one block in each of eight lanes. A lane whose bit is set
// in fresh starts a new message. Each lane's state is also stored as a digest.
func sha512x8() {
	asm.TEXT("sha512x8", asm.NOSPLIT, "func(state *[8][8]uint64, digests *[8][64]byte, blocks *[8]*[128]byte, fresh uint64)")
	asm.Pragma("noescape")
	state, digests, blocks, fresh := ptr("state"), ptr("digests"), ptr("blocks"), asm.K()
	asm.KMOVQ(asm.Load(asm.Param("fresh"), asm.GP64()), fresh)
	s := sha2{asm.VPADDQ, asm.VPRORQ, asm.VPSRLQ, [3]operand.U8{28, 34, 39}, [3]operand.U8{14, 18, 41}, [3]operand.U8{1, 8, 7}, [3]operand.U8{19, 61, 6}, splat}
	const lo, hi = 0x0001020304050607, 0x08090a0b0c0d0e0f
	var w, h []vec
	for half := range 2 {
		w = append(w, transpose8(func(lane int) vec {
			block := asm.GP64()
			asm.MOVQ(blocks.Offset(8*lane), block)
			return get(operand.Mem{Base: block, Disp: 64 * half})
		})...)
	}
	for i, initial := range primeRoots(2, 8) {
		h = append(h, get(state.Offset(64*i)))
		asm.VPBROADCASTQ(lit(initial), fresh, h[i])
		asm.VMOVDQU64(h[i], state.Offset(64*i))
	}
	s.rounds(h, byteSwap(w, lo, hi), primeRoots(3, 80))
	for i := range h {
		asm.VPADDQ(state.Offset(64*i), h[i], h[i])
		asm.VMOVDQU64(h[i], state.Offset(64*i))
	}
	byteSwap(h, lo, hi)
	for lane, digest := range transpose8(func(i int) vec { return h[i] }) {
		asm.VMOVDQU64(digest, digests.Offset(64*lane))
	}
	asm.VZEROUPPER()
	asm.RET()
}
