package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

const (
	limbs  = 5
	radix  = 51
	mask51 = 1<<radix - 1
	feSize = limbs * vectorSize
)

// field is arithmetic modulo p = 2^255 − 19, on elements of type E, which have
// five limbs in a form of the field's choosing. A factor must be "carried", as
// must whatever a kernel leaves in its arguments, unless it says otherwise.
type field[E any] interface {
	load(m operand.Mem) E
	store(m operand.Mem, x E)
	add(a, b E) E
	sub(a, b E) E
	mul(a, b E) E
	square(a E) E
	carry(x E) E
	// fromIntegers takes limbs below 2^51. toIntegers gives limbs below 2^52, worth less than 2p.
	fromIntegers(x integers) E
	toIntegers(x E) integers
	// gather copies the table points that idx names into three carried elements
	// at to: y+x, y−x and 2·d·x·y.
	gather(to, table, idx operand.Mem)
}

// integers is a number in radix 2^51.
type integers [limbs]vec

func loadIntegers(m operand.Mem) (x integers) {
	for i := range x {
		x[i] = get(m.Offset(vectorSize * i))
	}
	return x
}

func storeIntegers(m operand.Mem, x integers) {
	for i := range x {
		cpu.move(x[i], m.Offset(vectorSize*i))
	}
}

// pLimb returns a limb of p.
func pLimb(i int) uint64 {
	if i == 0 {
		return mask51 - 18
	}
	return mask51
}

// freeze subtracts p from x if it can. That is when x + 19 reaches 2^255.
func freeze(x integers) integers {
	q := splat(19)
	for i := range x {
		q = do(asm.VPSRLQ, do(asm.VPADDQ, x[i], q), operand.U8(radix))
	}
	asm.VPADDQ(do(asm.VPMULUDQ, q, splat(19)), x[0], x[0])
	for i := range x {
		if i < limbs-1 {
			asm.VPADDQ(do(asm.VPSRLQ, x[i], operand.U8(radix)), x[i+1], x[i+1])
		}
		x[i] = do(cpu.and, x[i], splat(mask51))
	}
	return x
}

// pairs calls f for each pair of limbs whose product lies in column k, and counts them.
func pairs(k int, f func(i, j int)) (n int) {
	for i := max(0, k-limbs+1); i <= min(limbs-1, k); i++ {
		f(i, k-i)
		n++
	}
	return n
}

// bundle is how many vectors the field's kernels work on. They are independent,
// so each hides the others' latency.
const bundle = 4

// eachInBundle runs body on every lane of the bundles that the pointers name.
func eachInBundle(body func(), pointers ...operand.Mem) {
	count := asm.GP64()
	asm.MOVQ(operand.U32(bundle), count)
	repeat(count, func() {
		allLanes(body, pointers...)
		advance(feSize, pointers...)
	})
	advance(-bundle*feSize, pointers...)
}

func curveKernels[E any](f field[E]) {
	binary := func(name string, op func(a, b E) E) {
		kernel(name, "func(out, a, b *uint64)", func() {
			out, a, b := ptr("out"), ptr("a"), ptr("b")
			eachInBundle(func() { f.store(out, f.carry(op(f.load(a), f.load(b)))) }, out, a, b)
		})
	}
	binary("mul", f.mul)
	binary("add", f.add)
	binary("sub", f.sub)
	kernel("square", "func(x *uint64, times int)", func() {
		x := ptr("x")
		repeat(number("times"), func() { eachInBundle(func() { f.store(x, f.carry(f.square(f.load(x)))) }, x) })
	})
	kernel("thaw", "func(out, a *uint64)", func() {
		out, a := ptr("out"), ptr("a")
		eachInBundle(func() { f.store(out, f.fromIntegers(loadIntegers(a))) }, out, a)
	})
	kernel("freeze", "func(out, a *uint64)", func() {
		out, a := ptr("out"), ptr("a")
		eachInBundle(func() { storeIntegers(out, freeze(f.toIntegers(f.load(a)))) }, out, a)
	})
	kernel("addPoints", "func(p, q, twiceD *uint64)", func() { addPoints(f) })
	kernel("accumulate", "func(p, table *uint64, idx *uint32, rows int)", func() { accumulate(f) })
}

// A point is X, Y, Z and T. An addend is Y+X, Y−X and 2·d·T.
const (
	atX, atY, atZ, atT     = 0 * feSize, 1 * feSize, 2 * feSize, 3 * feSize
	atPlus, atMinus, atT2d = atX, atY, atZ
	pointSize              = 4 * feSize
)

// addition adds a point that is given as Y+X, Y−X and 2·d·T to p, by the complete
// formula of Hisil, Wong, Carter and Dawson, and in their letters. Both Zs must
// have been multiplied into p's. Neither p nor the sum is carried, and they may be one.
func addition[E any](f field[E], sum, p, addend operand.Mem) {
	tmp := scratch(7 * feSize)
	slots := 0
	keep := func(x E) func() E {
		m := tmp.Offset(slots * feSize)
		slots++
		f.store(m, x)
		return func() E { return f.load(m) }
	}
	of := func(m operand.Mem, at int) E { return f.load(m.Offset(at)) }

	a := keep(f.mul(f.carry(f.sub(of(p, atY), of(p, atX))), of(addend, atMinus)))
	b := keep(f.mul(f.carry(f.add(of(p, atY), of(p, atX))), of(addend, atPlus)))
	c := keep(f.mul(f.carry(of(p, atT)), of(addend, atT2d)))
	e := keep(f.carry(f.sub(b(), a())))
	h := keep(f.carry(f.add(b(), a())))
	z := of(p, atZ)
	d := f.add(z, z)
	ff := keep(f.carry(f.sub(d, c())))
	g := keep(f.carry(f.add(d, c())))
	f.store(sum.Offset(atT), f.mul(e(), h()))
	f.store(sum.Offset(atX), f.mul(e(), ff()))
	f.store(sum.Offset(atY), f.mul(g(), h()))
	f.store(sum.Offset(atZ), f.mul(ff(), g()))
}

func carryPoint[E any](f field[E], p operand.Mem) {
	for at := 0; at < pointSize; at += feSize {
		f.store(p.Offset(at), f.carry(f.load(p.Offset(at))))
	}
}

// addPoints adds eight points q, which need not be carried, to eight others.
func addPoints[E any](f field[E]) {
	p, q, twiceD, addend := ptr("p"), ptr("q"), ptr("twiceD"), scratch(3*feSize)
	of := func(m operand.Mem, at int) E { return f.load(m.Offset(at)) }
	allLanes(func() {
		f.store(addend.Offset(atPlus), f.carry(f.add(of(q, atY), of(q, atX))))
		f.store(addend.Offset(atMinus), f.carry(f.sub(of(q, atY), of(q, atX))))
		f.store(addend.Offset(atT2d), f.carry(f.mul(f.carry(of(q, atT)), f.load(twiceD))))
		f.store(p.Offset(atZ), f.mul(of(p, atZ), f.carry(of(q, atZ))))
		addition(f, p, p, addend)
		carryPoint(f, p)
	}, p, q)
}

// accumulate adds rows of eight table points to eight running sums. Each row's sums
// are written after the last, and are not carried. An index is the point's byte offset
// in the table, plus 1 to subtract it. The row two ahead is prefetched,
// so idx needs two spare rows.
func accumulate[E any](f field[E]) {
	p, table, idx, addend := ptr("p"), ptr("table"), ptr("idx"), scratch(3*feSize)
	repeat(number("rows"), func() {
		allLanes(func() {
			for lane := range cpu.lanes {
				ahead := entry(table, idx, 2*lanes+lane)
				asm.PREFETCHT0(ahead)
				asm.PREFETCHT0(ahead.Offset(64))
			}
			f.gather(addend, table, idx)
			addition(f, p.Offset(pointSize), p, addend)
			advance(4*cpu.lanes, idx)
		}, p)
		advance(pointSize, p)
	})
}

// entry returns the address of the table point that the i-th index names.
func entry(table, idx operand.Mem, i int) operand.Mem {
	offset := asm.GP64()
	asm.MOVL(idx.Offset(4*i), offset.As32())
	asm.ANDQ(operand.I8(-2), offset)
	return table.Idx(offset, 1)
}
