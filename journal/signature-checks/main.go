//go:build ignore

// This checks the kernels of gen.go against math/big, and times them.
package main

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"time"
)

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

// value returns the first element. Limb i is at words[i·stride], and has width(i) bits.
func value(words []uint64, limbs, stride int, width func(int) int) *big.Int {
	n := new(big.Int)
	for i := limbs - 1; i >= 0; i-- {
		n.Lsh(n, uint(width(i))).Add(n, new(big.Int).SetUint64(words[i*stride]))
	}
	return n.Mod(n, prime)
}

func measure(name string, run func(x, y *uint64), square bool, limbs, stride int, width func(int) int) {
	x, y := make([]uint64, 512), make([]uint64, 512)
	for i := range x {
		x[i], y[i] = rand.Uint64()>>(64-width(1)), rand.Uint64()>>(64-width(1))
	}
	for range 1000 {
		want, other := value(x, limbs, stride, width), value(y, limbs, stride, width)
		if square {
			other = want
		}
		want.Mul(want, other).Mod(want, prime)
		if run(&x[0], &y[0]); value(x, limbs, stride, width).Cmp(want) != 0 {
			panic(name + " is wrong")
		}
	}
	const calls = 2_000_000
	start := time.Now()
	for range calls {
		run(&x[0], &y[0])
	}
	fmt.Printf("%s %.2f ns\n", name, float64(time.Since(start))/calls/32)
}

func main() {
	limb, word := func(i int) int { return 26 - i%2 }, func(int) int { return 64 }
	measure("ten limbs, square", limbsSquare, true, 10, 4, limb)
	measure("ten limbs, mul", limbsMul, false, 10, 4, limb)
	measure("four words, square", wordsSquare, true, 4, 1, word)
	measure("four words, mul", wordsMul, false, 4, 1, word)
}
