package main

import (
	"fmt"
	"math"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// fma is the field on double-precision fused multiply-add, which has the widest
// multiplier of a processor without IFMA. Limb i is a signed integer times
// 2^(51·i), and a carried one is within about 2^50 of those units.
//
// A product of limbs has 100 bits and a double has 53, so it is taken in two
// parts. Adding it to a large constant, the anchor, rounds it to a multiple of
// 2^51. A second multiply-add takes that much away from the exact product, and
// what is left fits a double:
//
//	sum  = a·b + anchor         rounded
//	high = sum − anchor         exact
//	low  = a·b − high           exact
//
// The next product of the column is added to sum in the same way. Every step is
// either exact, or a rounding whose error the next step recovers, as long as no
// value outgrows 53 bits. So each value carries its bound, and the generator
// stops rather than emit an instruction that could lose a bit. Rounding must be
// to nearest, which Go's ABI guarantees.
type fma struct{}

// float is an integer multiple of 2^(51·place), of at most max such units.
type float struct {
	at    operand.Op
	place int
	max   float64
}

type floats [limbs]float

const (
	// exactMax is how far every integer has a double.
	exactMax = 1 << 53
	// carriedMax leaves room for the carry from the limb below.
	carriedMax = 1<<(radix-1) + 1<<10
	// slack covers rounding, in the generator's own sums of bounds and in an anchored sum.
	slack = 1 + 0x1p-44
)

func exact(at operand.Op, place int, bound float64) float {
	if bound*slack > exactMax {
		panic(fmt.Sprintf("a value in place %d could reach %g, and lose bits", place, bound))
	}
	return float{at, place, bound}
}

// units returns the constant n·2^(51·place).
func units(n float64, place int) operand.Mem {
	return constant(math.Float64bits(math.Ldexp(n, radix*place)), cpu.lanes)
}

func (x float) plus(y float) float {
	return exact(do(asm.VADDPD, inRegister(x.at), y.at), x.samePlace(y), x.max+y.max)
}

func (x float) minus(y float) float {
	return exact(do(asm.VSUBPD, inRegister(x.at), y.at), x.samePlace(y), x.max+y.max)
}

func (x float) samePlace(y float) int {
	if x.place != y.place {
		panic("adding limbs of different places")
	}
	return x.place
}

func (fma) load(m operand.Mem) (x floats) {
	for i := range x {
		x[i] = float{m.Offset(vectorSize * i), i, carriedMax}
	}
	return x
}

func (x floats) carried() bool {
	for _, limb := range x {
		if limb.max > carriedMax {
			return false
		}
	}
	return true
}

func (fma) store(m operand.Mem, x floats) {
	if !x.carried() {
		panic("storing an element that load would take to be carried")
	}
	for i, limb := range x {
		if to := m.Offset(vectorSize * i); limb.at != to {
			asm.VMOVUPD(inRegister(limb.at), to)
		}
	}
}

func (fma) add(a, b floats) (r floats) {
	for i := range r {
		r[i] = a[i].plus(b[i])
	}
	return r
}

func (fma) sub(a, b floats) (r floats) {
	for i := range r {
		r[i] = a[i].minus(b[i])
	}
	return r
}

// roundOff rounds x, a value in the given place, to whole units of the next.
func roundOff(x vec, place int, bound float64) float {
	if bound > 1<<(2*radix-1) {
		panic("a value could leave its anchor's power of two")
	}
	anchor := units(3<<51, place+1) // the doubles around it are one unit apart
	return float{do(asm.VSUBPD, do(asm.VADDPD, x, anchor), anchor), place + 1, bound/(1<<radix) + 1}
}

func (fma) carry(x floats) floats {
	if x.carried() {
		return x
	}
	var rests, carries floats
	for i, limb := range x {
		z := inRegister(limb.at)
		carries[i] = roundOff(z, i, limb.max)
		rests[i] = float{do(asm.VSUBPD, z, carries[i].at), i, 1 << (radix - 1)}
		if i > 0 {
			rests[i] = rests[i].plus(carries[i-1])
		}
	}
	return wrap(rests, carries[limbs-1])
}

// nineteen brings a value down by five places, since 2^255 is 19.
func nineteen() operand.Mem { return units(19, -limbs) }

// wrap adds the carry out of the top limb to the bottom one.
func wrap(x floats, top float) floats {
	asm.VFMADD231PD(nineteen(), top.at, x[0].at)
	x[0] = exact(x[0].at, 0, x[0].max+19*top.max)
	return x
}

// product is a·b, where a is in a register.
type product struct{ a, b float }

// column returns the sum of the products and of carry, as a low part in their
// place and a high part in the next. The low part is at most limit.
func column(products []product, carry *float, limit float64) (low, high float) {
	place := products[0].a.place + products[0].b.place
	// From 2^103 up, doubles are whole units of the next place. The anchor is high
	// enough that the sum stays there. A square cannot pull it down.
	anchor, total := 0x1p103, 0.0
	for _, p := range products {
		if total += p.a.max * p.b.max * slack; p.a != p.b {
			anchor += p.a.max * p.b.max * slack
		}
	}
	anchor *= slack
	var sum, step operand.Op = units(anchor, place), nil
	// raise adds to sum. It returns how much that rose, and a bound on the rounding.
	peak := anchor
	raise := func(to vec, by float64) (rise vec, lost float64) {
		rise, sum, peak = do(asm.VSUBPD, to, sum), to, (peak+by)*slack
		_, exponent := math.Frexp(peak)
		if peak > 2*0x1p104 {
			panic("a column is too large")
		}
		return rise, math.Ldexp(1, exponent-54)
	}
	if carry != nil {
		low = *carry
	}
	for i, p := range products {
		next := get(sum)
		asm.VFMADD231PD(p.b.at, p.a.at, next)
		rest, lost := raise(next, p.a.max*p.b.max)
		if len(products) == 1 {
			step = get(rest)
		}
		asm.VFMSUB231PD(p.b.at, p.a.at, rest)
		if part := exact(rest, place, lost); low.at == nil {
			low = part
		} else {
			low = part.plus(low)
		}
		// If the low part could outgrow its limit, it goes through sum as well.
		if i < len(products)-1 && low.max+1<<radix > limit {
			rise, lost := raise(do(asm.VADDPD, inRegister(sum), low.at), low.max)
			low, total = exact(do(asm.VSUBPD, low.at, rise), place, lost), total+low.max
		}
	}
	if step == nil {
		step = do(asm.VSUBPD, sum, units(anchor, place))
	}
	return low, exact(step, place+1, total/(1<<radix)+16)
}

// fold returns x + 19·above, as a carried limb and a carry into the next.
func fold(x, above float) (rest, carry float) {
	bound := x.max + 19*above.max
	estimate := get(x.at)
	asm.VFMADD231PD(nineteen(), above.at, estimate)
	carry = roundOff(estimate, x.place, bound)
	restMax := 1<<(radix-1) + bound/exactMax // the estimate was itself rounded
	// What is exact is 19·above − carry, since that is rest − x.
	difference := above.at
	asm.VFMSUB132PD(nineteen(), carry.at, difference)
	exact(difference, x.place, restMax+x.max)
	return float{do(asm.VADDPD, difference, x.at), x.place, restMax}, carry
}

// reduce sums the nine columns of a product, and folds the upper onto the lower.
func reduce(products func(k int) []product) (r floats) {
	var high, carry float
	for k := range 2 * limbs {
		low, limit := high, float64(exactMax)
		if k < limbs {
			limit -= carriedMax // see fold
		}
		switch {
		case k == 0:
			low, high = column(products(k), nil, limit)
		case k < 2*limbs-1:
			low, high = column(products(k), &low, limit)
		}
		if k < limbs {
			r[k] = low
			continue
		}
		below := carry
		if r[k-limbs], carry = fold(r[k-limbs], low); k > limbs {
			r[k-limbs] = r[k-limbs].plus(below)
		}
	}
	return wrap(r, carry)
}

func (x floats) inRegisters() floats {
	for i := range x {
		x[i].at = inRegister(x[i].at)
	}
	return x
}

func (fma) mul(a, b floats) floats {
	a = a.inRegisters()
	return reduce(func(k int) (products []product) {
		pairs(k, func(i, j int) { products = append(products, product{a[i], b[j]}) })
		return products
	})
}

func (fma) square(a floats) floats {
	var twice floats
	return reduce(func(k int) (products []product) {
		if k%2 == 0 {
			limb := a[k/2]
			limb.at = inRegister(limb.at)
			products = append(products, product{limb, limb})
			if k/2 < limbs-1 {
				twice[k/2] = limb.plus(limb)
			}
		}
		pairs(k, func(i, j int) {
			if i < j {
				products = append(products, product{twice[i], a[j]})
			}
		})
		return products
	})
}

// A double between 2^52 and 2^53 units has that many units, less 2^52, in its low bits.

func (f fma) fromIntegers(x integers) (r floats) {
	for i := range r {
		base := units(1<<52, i)
		r[i] = exact(do(asm.VSUBPD, do(ops3(asm.VPOR), x[i], base), base), i, mask51)
	}
	return f.carry(r)
}

// toIntegers adds p, so that every limb is positive.
func (fma) toIntegers(x floats) (r integers) {
	for i, limb := range x {
		exact(nil, i, limb.max+1<<52+mask51) // and it cannot fall below 2^52
		r[i] = xor(do(asm.VADDPD, inRegister(limb.at), units(float64(1<<52+pLimb(i)), i)), units(1<<52, i))
	}
	return r
}

// gather negates a point by reading y+x and y−x in each other's place, and flipping signs.
func (fma) gather(to, table, idx operand.Mem) {
	const limbsSize = 8 * limbs
	signs := cpu.register()
	asm.VPMOVZXDQ(idx, signs)
	asm.VPSLLQ(operand.U8(63), signs, signs)
	points, swaps := make([]reg.Register, cpu.lanes), make([]reg.Register, cpu.lanes)
	for lane := range points {
		point, swap := asm.GP64(), asm.GP64()
		asm.LEAQ(entry(table, idx, lane), point)
		asm.MOVL(idx.Offset(4*lane), swap.As32())
		asm.ANDQ(operand.U8(1), swap)
		asm.IMUL3Q(operand.U8(limbsSize), swap, swap)
		points[lane], swaps[lane] = point, swap
	}
	copyElement := func(at int, row func(lane int) operand.Mem, change func(vec) vec) {
		for i := 0; i < limbs; i += cpu.columns {
			// The last read takes one word too many, which the table has.
			for j, limb := range cpu.loadColumns(func(lane int) operand.Mem { return row(lane).Offset(8 * i) }) {
				if i+j < limbs {
					cpu.move(change(limb), to.Offset(at+vectorSize*(i+j)))
				}
			}
		}
	}
	same := func(x vec) vec { return x }
	swapped := func(lane int) operand.Mem { return operand.Mem{Base: points[lane]}.Idx(swaps[lane], 1) }
	copyElement(atPlus, swapped, same)
	for _, swap := range swaps {
		asm.XORQ(operand.U8(limbsSize), swap)
	}
	copyElement(atMinus, swapped, same)
	copyElement(atT2d, func(lane int) operand.Mem { return operand.Mem{Base: points[lane], Disp: 2 * limbsSize} },
		func(x vec) vec { return xor(x, signs) })
}
