package vector

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

// eachKernels runs test on every set of kernels that this processor has.
func eachKernels(t *testing.T, test func(*testing.T, *Kernels)) {
	if len(Available) == 0 {
		t.Skip("this processor has neither AVX-512 IFMA nor AVX2 and FMA, so it never runs this package")
	}
	for _, k := range Available {
		t.Run(k.Name, func(t *testing.T) { test(t, k) })
	}
}

func random32(rng *rand.Rand) (b [32]byte) {
	for i := range b {
		b[i] = byte(rng.Uint32())
	}
	return b
}

func TestHashesAgreeWithTheStandardLibrary(t *testing.T) { eachKernels(t, testHashes) }

func testHashes(t *testing.T, k *Kernels) {
	rng := rand.New(rand.NewPCG(1, 1))
	in, out := make([][32]byte, 80), make([][32]byte, 40)
	var text []byte
	for i := range in {
		in[i] = random32(rng)
		text = append(text, in[i][:]...)
	}
	done := k.SHA256Pairs(out, in)
	if done != 32 && k.sha256x16 != nil {
		t.Fatalf("hashed %d pairs of 40, want 32", done)
	}
	for i, digest := range out[:done] {
		if digest != sha256.Sum256(text[64*i:][:64]) {
			t.Errorf("pair %d has the wrong SHA-256", i)
		}
	}

	hasher := k.NewSHA512()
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
func checkSum(t *testing.T, c *Curve, rng *rand.Rand, encodings [][32]byte, count int, bucketCost float64) {
	onCurve, hints := make([]bool, len(encodings)), make([]Hint, rng.IntN(len(encodings)+1))
	c.FindHints(hints, encodings[:len(hints)])
	for i := range hints {
		if rng.IntN(100) == 0 {
			hints[i] = random32(rng)
		}
	}
	c.Decode(onCurve, encodings, hints)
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
	longest := min(252, reaches[rng.IntN(len(reaches))]-rng.IntN(2))
	want := edwards25519.NewIdentityPoint()
	for i := 0; i < count && len(usable) > 0; i++ {
		b, length := random32(rng), longest-i*longest/count // shorter and shorter
		if rng.IntN(4) == 0 {
			b = [32]byte(bytes.Repeat([]byte{[]byte{0xff, 0x80, 0}[rng.IntN(3)]}, 32))
		}
		for bit := length; bit < 256; bit++ {
			b[bit/8] &^= 1 << (bit % 8)
		}
		if i == 1 && rng.IntN(2) == 0 {
			b = [32]byte{0: b[0], 31: 0x10} // between 2^252 and the order
		}
		term := Term{Point: usable[rng.IntN(len(usable))]}
		_, _ = binary.Decode(b[:], binary.LittleEndian, &term.Scalar)
		scalar, _ := edwards25519.NewScalar().SetCanonicalBytes(b[:])
		terms = append(terms, term)
		want.Add(want, new(edwards25519.Point).VarTimeDoubleScalarBaseMult(scalar, points[term.Point], edwards25519.NewScalar()))
	}
	if c.sum(terms, bucketCost).Equal(want) != 1 {
		t.Errorf("the sum of %d terms in the windows %v is wrong", count, c.summer.windows)
	}
}

func TestSumsAgreeWithTheLibrary(t *testing.T) { eachKernels(t, testSums) } // fault E1

func testSums(t *testing.T, k *Kernels) {
	rng, c, encodings := rand.New(rand.NewPCG(3, 3)), k.NewCurve(), edgeEncodings()
	for range 101 {
		encodings = append(encodings, random32(rng))
	}
	for _, cost := range []float64{0, 0.03, 0.1, 0.3, 1, bucketCost, 10, 30, 1000} { // from the widest windows to the narrowest
		for _, count := range []int{0, 1, 2, 9, 252, 700} {
			checkSum(t, c, rng, encodings[rng.IntN(2)*rng.IntN(len(encodings)):], count, cost)
		}
	}
	checkSum(t, c, rng, encodings, 4000, 1000) // buckets of over 255
}

func TestHintsSpareTheSquareRoot(t *testing.T) {
	eachKernels(t, func(t *testing.T, k *Kernels) {
		rng, c := rand.New(rand.NewPCG(8, 8)), k.NewCurve()
		encodings := edgeEncodings()
		for range 200 {
			encodings = append(encodings, random32(rng))
		}
		encodings = slices.DeleteFunc(encodings, func(encoding [32]byte) bool {
			_, err := new(edwards25519.Point).SetBytes(encoding[:])
			return err != nil
		})
		for some := range slices.Chunk(encodings, bundleLanes) {
			hints := make([]Hint, len(some))
			c.FindHints(hints, some)
			if c.decoder.load(some); !c.decoder.accept(hints) {
				t.Errorf("the hints of %x were not taken", some)
			}
			if hints[rng.IntN(len(hints))][rng.IntN(31)] ^= 1; c.decoder.accept(hints) {
				t.Errorf("a wrong hint of %x was taken", some)
			}
		}
		for range 20 {
			checkSum(t, c, rng, encodings, 300, bucketCost)
		}
	})
}

func FuzzSumAgreesWithTheLibrary(f *testing.F) {
	for _, encoding := range edgeEncodings()[:8] {
		f.Add(encoding[:], uint64(1), uint8(5))
	}
	f.Fuzz(func(t *testing.T, data []byte, seed uint64, cost uint8) {
		var encodings [][32]byte
		for ; len(data) >= 32; data = data[32:] {
			encodings = append(encodings, [32]byte(data))
		}
		eachKernels(t, func(t *testing.T, k *Kernels) {
			checkSum(t, k.NewCurve(), rand.New(rand.NewPCG(seed, 0)), encodings, int(seed%40), float64(cost)/32)
		})
	})
}

// BenchmarkWindows is where bucketCost comes from.
func BenchmarkWindows(b *testing.B) {
	for _, k := range Available {
		b.Run(k.Name, func(b *testing.B) { benchmarkWindows(b, k.NewCurve()) })
	}
}

func benchmarkWindows(b *testing.B, c *Curve) {
	rng := rand.New(rand.NewPCG(4, 4))
	for _, count := range []int{16, 64, 512, 2048, 8192, 16384, 32768} {
		encodings, terms, point := make([][32]byte, count), make([]Term, count), edwards25519.NewIdentityPoint()
		for i := range terms {
			encodings[i] = [32]byte(point.Add(point, edwards25519.NewGeneratorPoint()).Bytes())
			terms[i] = Term{[4]uint64{rng.Uint64(), rng.Uint64(), rng.Uint64() >> 1}, uint32(i)}
			if i < count*2/5 { // a key, and not an R
				terms[i].Scalar[2], terms[i].Scalar[3] = rng.Uint64(), rng.Uint64()>>4
			}
		}
		c.Decode(make([]bool, count), encodings, nil)
		for _, cost := range []float64{1, 2, 3, 4} {
			b.Run(fmt.Sprintf("%d-terms/cost-%g", count, cost), func(b *testing.B) {
				for b.Loop() {
					c.sum(terms, cost)
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/term")
			})
		}
	}
}

func BenchmarkKernels(b *testing.B) {
	for _, k := range Available {
		c, hasher, rng := k.NewCurve(), k.NewSHA512(), rand.New(rand.NewPCG(5, 5))
		encodings, onCurve := make([][32]byte, 1024), make([]bool, 1024)
		messages, digests := make([][]byte, 1024), make([][64]byte, 1024)
		for i := range encodings {
			encodings[i] = random32(rng)
			messages[i] = encodings[i][:]
		}
		c.Decode(onCurve, encodings, nil)
		d, s, indexes := &c.decoder, &c.summer, make([]uint32, lanes*(trailRows+prefetchRows))
		for _, job := range []struct {
			name  string
			items int
			run   func()
		}{
			{"square", 100 * bundleLanes, func() { k.square(&d.x, 100) }},
			{"mul", bundleLanes, func() { k.mul(&d.x, &d.y, &d.u) }},
			{"accumulate", lanes * trailRows, func() { k.accumulate(s.trail[0].base(), &c.table[0][0], &indexes[0], trailRows) }},
			{"addPoints", lanes, func() { k.addPoints(s.total.base(), s.trail[0].base(), k.twiceD.base()) }},
			{"decode", 1024, func() { c.Decode(onCurve, encodings, nil) }},
			{"sha512", 1024, func() { hasher.Sum(digests, messages) }},
		} {
			b.Run(k.Name+"/"+job.name, func(b *testing.B) {
				for b.Loop() {
					job.run()
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*job.items), "ns/lane")
			})
		}
	}
}

// A vector that lies across two cache lines gives the right answer, slowly.
func TestVectorsAreAligned(t *testing.T) {
	eachKernels(t, func(t *testing.T, k *Kernels) {
		c := k.NewCurve()
		for _, p := range []any{c.decoder.decoderVectors, c.summer.summerVectors, k.NewSHA512().state, k.twiceD, resize[points](nil, 1), resize[points](nil, 16), resize[points](nil, 128)} {
			if address := reflect.ValueOf(p).Pointer(); address%64 != 0 {
				t.Errorf("a %T is at %#x", p, address)
			}
		}
	})
}
