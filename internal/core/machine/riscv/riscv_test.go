package riscv

import (
	"math/rand/v2"
	"testing"
)

func TestKnownWords(t *testing.T) {
	for word, want := range map[uint32]string{
		0x00a58633: "add a2, a1, a0",
		0xff010113: "addi sp, sp, -16",
		0x00113423: "sd ra, 8(sp)",
		0xff85b503: "ld a0, -8(a1)",
		0x00008067: "jalr zero, 0(ra)",
		0xfe0508e3: "beq a0, zero, .-16",
		0x008000ef: "jal ra, .+8",
		0xfffff537: "lui a0, 0xfffff",
		0x43f55513: "srai a0, a0, 63",
		0x02b5553b: "divuw a0, a0, a1",
		0x00000073: "ecall",
		0x00000000: "illegal",
		0x0205151b: "illegal", // slliw by 32
		0x02b57553: "illegal", // fadd.d
		0x00054501: "illegal", // compressed
		0xc0102573: "illegal", // rdtime
	} {
		if got := Decode(word).String(); got != want {
			t.Errorf("%#08x is %q, want %q", word, got, want)
		}
	}
}

// The image builder decodes and encodes every instruction, so it must lose nothing.
func TestEncodeInvertsDecode(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for op := LUI; op < Ops; op++ {
		for range 1000 {
			word := rng.Uint32()&^table[op].mask | table[op].match
			in := Decode(word)
			if in.Op != op || op != FENCE && in.Encode() != word {
				t.Fatalf("%#08x, a %s, decodes to %s and encodes to %#08x", word, op, in, in.Encode())
			}
		}
	}
}
