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
	add, ror, shr instruction
	sum0, sum1    [3]operand.U8
	sig0, sig1    [3]operand.U8
	splat         func(uint64) vec
}

// rounds runs the compression rounds on h. The message w is in registers or in
// memory. With w nil, k already includes the message schedule.
func (s sha2) rounds(h []vec, w []operand.Op, k []uint64) {
	inc := func(dst vec, x operand.Op) { s.add(x, dst, dst) }
	for t := range k {
		r := func(i int) vec { return h[(i-t)&7] }
		if w != nil {
			word := inRegister(w[t&15])
			if t >= 16 {
				inc(word, cpu.mix(s, inRegister(w[(t-15)&15]), s.sig0, true))
				inc(word, w[(t-7)&15])
				inc(word, cpu.mix(s, inRegister(w[(t-2)&15]), s.sig1, true))
				if operand.IsMem(w[t&15]) {
					cpu.move(word, w[t&15])
				}
			}
			inc(r(7), word)
		}
		inc(r(7), s.splat(k[t]))
		inc(r(7), cpu.choose(r(4), r(5), r(6)))
		inc(r(7), cpu.mix(s, r(4), s.sum1, false))
		inc(r(3), r(7))
		inc(r(7), cpu.majority(r(0), r(1), r(2)))
		inc(r(7), cpu.mix(s, r(0), s.sum0, false))
	}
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
	kernel("sha256x16", "func(out, in *byte, n int)", func() {
		out, in := ptr("out"), ptr("in")
		repeat(number("n"), func() {
			var w []operand.Op
			for _, word := range byteSwap(loadBlocks16(in), lo, hi) {
				w = append(w, word)
			}
			mid, h := make([]vec, 8), make([]vec, 8)
			for i, initial := range primeRoots(2, 8) {
				mid[i] = s.splat(initial)
			}
			s.rounds(mid, w, k)
			for i, initial := range primeRoots(2, 8) {
				s.add(s.splat(initial), mid[i], mid[i])
				h[i] = get(mid[i])
			}
			s.rounds(h, nil, padded)
			for i := range h {
				s.add(mid[i], h[i], h[i])
			}
			storeDigests16(out, byteSwap(h, lo, hi))
			advance(1024, in)
			advance(512, out)
		})
	})
}

// sha512x8 compresses one block in each of eight lanes. A lane whose word in fresh
// is all ones starts a new message. Each lane's state is also stored as a digest.
func sha512x8() {
	s := sha2{asm.VPADDQ, asm.VPRORQ, asm.VPSRLQ, [3]operand.U8{28, 34, 39}, [3]operand.U8{14, 18, 41}, [3]operand.U8{1, 8, 7}, [3]operand.U8{19, 61, 6}, splat}
	const lo, hi = 0x0001020304050607, 0x08090a0b0c0d0e0f
	kernel("sha512x8", "func(state *[8][8]uint64, digests *[8][64]byte, blocks *[8]*[128]byte, fresh *[8]uint64)", func() {
		state, digests, blocks, fresh := ptr("state"), ptr("digests"), ptr("blocks"), ptr("fresh")
		allLanes(func() {
			w, h := loadMessage(blocks, lo, hi), make([]vec, 8)
			for i, initial := range primeRoots(2, 8) {
				h[i] = cpu.choose(get(fresh), splat(initial), get(state.Offset(vectorSize*i)))
				cpu.move(h[i], state.Offset(vectorSize*i))
			}
			s.rounds(h, w, primeRoots(3, 80))
			for i := range h {
				s.add(state.Offset(vectorSize*i), h[i], h[i])
				cpu.move(h[i], state.Offset(vectorSize*i))
			}
			byteSwap(h, lo, hi)
			for i := 0; i < len(h); i += cpu.columns {
				cpu.storeColumns(func(lane int) operand.Mem { return digests.Offset(64*lane + 8*i) }, h[i:])
			}
			advance(64*cpu.lanes, digests)
		}, state, blocks, fresh)
	})
}

// loadMessage returns the sixteen words of each lane's block, in registers if there are enough.
func loadMessage(blocks operand.Mem, lo, hi uint64) (w []operand.Op) {
	keep := func(word vec) operand.Op { return word }
	if cpu.registers <= 16 {
		stack := scratch(16 * 8 * cpu.lanes)
		keep = func(word vec) operand.Op {
			slot := stack.Offset(len(w) * 8 * cpu.lanes)
			cpu.move(word, slot)
			return slot
		}
	}
	for len(w) < 16 {
		for _, word := range byteSwap(cpu.loadColumns(func(lane int) operand.Mem {
			block := asm.GP64()
			asm.MOVQ(blocks.Offset(8*lane), block)
			return operand.Mem{Base: block, Disp: 8 * len(w)}
		}), lo, hi) {
			w = append(w, keep(word))
		}
	}
	return w
}
