package avx512

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

func needProcessor(t testing.TB) {
	if !Enabled {
		t.Skip("this processor has no AVX-512 IFMA, so it never runs this package")
	}
}

func random32(rng *rand.Rand) (b [32]byte) {
	for i := range b {
		b[i] = byte(rng.Uint32())
	}
	return b
}

func TestHashesAgreeWithTheStandardLibrary(t *testing.T) {
	needProcessor(t)
	rng := rand.New(rand.NewPCG(1, 1))
	in, out := make([][32]byte, 80), make([][32]byte, 40)
	var text []byte
	for i := range in {
		in[i] = random32(rng)
		text = append(text, in[i][:]...)
	}
	if done := SHA256Pairs(out, in); done != 32 {
		t.Fatalf("hashed %d pairs of 40, want 32", done)
	}
	for i, digest := range out[:32] {
		if digest != sha256.Sum256(text[64*i:][:64]) {
			t.Errorf("pair %d has the wrong SHA-256", i)
		}
	}

	var hasher SHA512
	for _, count := range []int{700, 0, 1, 7, 9} {
		messages, digests := make([][]byte, count), make([][64]byte, count)
		for i, length := range rng.Perm(700)[:count] {
			messages[i] = text[i:][:length]
		}
		hasher.Sum(digests, messages)
		for i, message := range messages {
			if digests[i] != sha512.Sum512(message) {
				t.Errorf("a message of %d bytes has the wrong SHA-512", len(message))
			}
		}
	}
}

func (x *elements) big(lane int) *big.Int {
	n := new(big.Int)
	for k := limbs - 1; k >= 0; k-- {
		n.Lsh(n, 51).Add(n, new(big.Int).SetUint64(x[k][lane]))
	}
	return n
}

// Carries go wrong only at the limits, which random points never reach.
func TestFieldAtTheLimitsOfItsLimbs(t *testing.T) {
	needProcessor(t)
	rng := rand.New(rand.NewPCG(2, 2))
	prime := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	for range 500 {
		var a, b, out bundle
		for i := range 2 * bundleLanes * limbs {
			edges := []uint64{0, 1, limbMask - 19, limbMask - 18, limbMask, limbMask, limbMask + 1, 1<<52 - 1, rng.Uint64N(1 << 52)}
			[]*bundle{&a, &b}[i%2][i/2%4][i/8%limbs][i/8/limbs] = edges[rng.IntN(len(edges))]
		}
		for name, op := range map[string]struct {
			run  func(a, b *bundle)
			want func(z, a, b *big.Int) *big.Int
		}{
			"add": {out.add, (*big.Int).Add}, "sub": {out.sub, (*big.Int).Sub}, "mul": {out.mul, (*big.Int).Mul},
			"square": {func(a, _ *bundle) { out.square(a) }, func(z, a, _ *big.Int) *big.Int { return z.Mul(a, a) }},
		} {
			op.run(&a, &b)
			loose := out
			out.freeze()
			for i := range bundleLanes {
				v, lane := i/lanes, i%lanes
				want := op.want(new(big.Int), a[v].big(lane), b[v].big(lane))
				if out[v].big(lane).Cmp(want.Mod(want, prime)) != 0 || slices.Max(loose[v][i%limbs][:]) > limbMask+1<<17 {
					t.Fatalf("%s of %v and %v gave %v", name, a[v].big(lane), b[v].big(lane), loose[v].big(lane))
				}
			}
		}
	}
}

// edgeEncodings has the smallest y and the largest, which are past the prime, with both signs.
func edgeEncodings() (encodings [][32]byte) {
	for low := range byte(40) {
		large := [32]byte(bytes.Repeat([]byte{0xff}, 32))
		large[0] -= low
		encodings = append(encodings, [32]byte{0: low}, [32]byte{0: low, 31: 0x80}, large)
		large[31] = 0x7f
		encodings = append(encodings, large)
	}
	return encodings
}

// checkSum decodes the encodings, and compares a sum over those on the curve with the library's.
func checkSum(t *testing.T, c *Curve, rng *rand.Rand, encodings [][32]byte, count, width int) {
	onCurve := make([]bool, len(encodings))
	c.Decode(onCurve, encodings)
	var usable []uint32
	points := make([]*edwards25519.Point, len(encodings))
	for i := range encodings {
		if points[i], _ = new(edwards25519.Point).SetBytes(encodings[i][:]); onCurve[i] != (points[i] != nil) {
			t.Fatalf("%x is on the curve: got %v", encodings[i], onCurve[i])
		}
		if onCurve[i] {
			usable = append(usable, uint32(i))
		}
	}
	var terms []Term
	want := edwards25519.NewIdentityPoint()
	for i := 0; i < count && len(usable) > 0; i++ {
		b, length := random32(rng), 252-i*252/count // shorter and shorter
		if rng.IntN(4) == 0 {
			b = [32]byte(bytes.Repeat([]byte{[]byte{0xff, 0x80, 0}[rng.IntN(3)]}, 32))
		}
		for bit := length; bit < 256; bit++ {
			b[bit/8] &^= 1 << (bit % 8)
		}
		if i == 1 {
			b = [32]byte{0: b[0], 31: 0x10} // between 2^252 and the order
		}
		term := Term{Point: usable[rng.IntN(len(usable))]}
		_, _ = binary.Decode(b[:], binary.LittleEndian, &term.Scalar)
		scalar, _ := edwards25519.NewScalar().SetCanonicalBytes(b[:])
		terms = append(terms, term)
		want.Add(want, new(edwards25519.Point).VarTimeDoubleScalarBaseMult(scalar, points[term.Point], edwards25519.NewScalar()))
	}
	if c.summer.sum(c.table, terms, width).Equal(want) != 1 {
		t.Errorf("the sum of %d terms in windows of %d bits is wrong", count, width)
	}
}

func TestSumsAgreeWithTheLibrary(t *testing.T) { // fault E1
	needProcessor(t)
	rng, c, encodings := rand.New(rand.NewPCG(3, 3)), new(Curve), edgeEncodings()
	for range 101 {
		encodings = append(encodings, random32(rng))
	}
	for width := 4; width <= 12; width++ {
		for _, count := range []int{0, 1, 9, 700} {
			checkSum(t, c, rng, encodings[rng.IntN(2)*rng.IntN(len(encodings)):], count, width)
		}
	}
	checkSum(t, c, rng, encodings, 4000, 4) // buckets of over 255
}

func FuzzSumAgreesWithTheLibrary(f *testing.F) {
	needProcessor(f)
	for _, encoding := range edgeEncodings()[:8] {
		f.Add(encoding[:], uint64(1), uint8(5))
	}
	f.Fuzz(func(t *testing.T, data []byte, seed uint64, width uint8) {
		var encodings [][32]byte
		for ; len(data) >= 32; data = data[32:] {
			encodings = append(encodings, [32]byte(data))
		}
		checkSum(t, new(Curve), rand.New(rand.NewPCG(seed, 0)), encodings, int(seed%40), 4+int(width%8))
	})
}

// BenchmarkWindows is where the thresholds in windowBits come from.
func BenchmarkWindows(b *testing.B) {
	needProcessor(b)
	rng, c := rand.New(rand.NewPCG(4, 4)), new(Curve)
	for _, count := range []int{32, 128, 512, 2048, 4096, 8192, 16384, 32768} {
		encodings, terms, point := make([][32]byte, count), make([]Term, count), edwards25519.NewIdentityPoint()
		for i := range terms {
			encodings[i] = [32]byte(point.Add(point, edwards25519.NewGeneratorPoint()).Bytes())
			terms[i] = Term{[4]uint64{rng.Uint64(), rng.Uint64(), rng.Uint64() >> 1}, uint32(i)}
			if i < count*2/5 { // a key, and not an R
				terms[i].Scalar[2], terms[i].Scalar[3] = rng.Uint64(), rng.Uint64()>>4
			}
		}
		c.Decode(make([]bool, count), encodings)
		for width := 4; width <= 11; width++ {
			b.Run(fmt.Sprintf("%d-terms/%d-bits", count, width), func(b *testing.B) {
				for b.Loop() {
					c.summer.sum(c.table, terms, width)
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/term")
			})
		}
	}
}
