package state

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"testing"
)

func TestSwapPacksEveryMaskOfWords(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	for want := range 256 {
		var before Cell
		for i := range before {
			before[i] = byte(rng.Uint32())
		}
		value, packed := before, make([]byte, 8*bits.OnesCount(uint(want)))
		for n, rest := 0, uint(want); rest != 0; n, rest = n+1, rest&(rest-1) {
			at, flip := rng.IntN(8), byte(1)<<rng.IntN(8)
			value[8*bits.TrailingZeros(rest)+at] ^= flip
			packed[8*n+at] = flip
		}
		for name, swap := range map[string]func(_, _, _ *Cell) uint8{"fastest": swap, "portable": swapWords} {
			var changes [2]Cell
			cell := before
			if mask := swap(&changes[0], &cell, &value); int(mask) != want || cell != value || !bytes.HasPrefix(changes[0][:], packed) || changes[1] != (Cell{}) {
				t.Errorf("the %s swap is wrong for mask %08b", name, want)
			}
		}
	}
}
