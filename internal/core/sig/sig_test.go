package sig

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	ed "filippo.io/edwards25519"

	"github.com/tidewell/quayside/internal/core/vector"
)

type signed struct {
	key       [32]byte
	signature [64]byte
	message   []byte
}

func (s *signed) r() *[32]byte { return (*[32]byte)(s.signature[:]) }

func randomBytes(rng *rand.Rand, n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(rng.Uint32())
	}
	return b
}

// honest returns n signatures by the given number of keys.
func honest(rng *rand.Rand, n, keys, maxMessage int) []signed {
	private := make([]ed25519.PrivateKey, keys)
	for i := range private {
		private[i] = ed25519.NewKeyFromSeed(randomBytes(rng, 32))
	}
	all := make([]signed, n)
	for i := range all {
		key, message := private[i%keys], randomBytes(rng, rng.IntN(maxMessage+1))
		all[i] = signed{[32]byte(key[32:]), [64]byte(ed25519.Sign(key, message)), message}
	}
	return all
}

func aggregateOf(parts []signed) [32]byte {
	var challenges []Challenge
	var scalars [][32]byte
	for _, p := range parts {
		challenges = append(challenges, ChallengeOf(p.r(), &p.key, p.message))
		scalars = append(scalars, [32]byte(p.signature[32:]))
	}
	return Aggregate(challenges, scalars)
}

func addAggregate(c *Checker, parts []signed, s [32]byte) {
	keys := make([]Key, len(parts))
	for i := range parts {
		keys[i].Public = parts[i].key
	}
	if s[1]%8 != 0 { // some frames' keys have no hints
		Expand(keys)
	}
	for i := range parts {
		if s[2]%8 == 0 {
			c.AddPart(&parts[i].key, parts[i].r(), parts[i].message)
		} else {
			c.AddPartBy(&keys[i], parts[i].r(), parts[i].message)
		}
	}
	c.EndAggregate(&s)
}

// modelAggregate is the package comment's equation on another library.
func modelAggregate(parts []signed, s [32]byte) bool {
	total, err := ed.NewScalar().SetCanonicalBytes(s[:])
	if err != nil {
		return false
	}
	transcript := []byte("quayside/aggregate/1")
	for _, p := range parts {
		h := sha512.Sum512(slices.Concat(p.signature[:32], p.key[:], p.message))
		transcript = append(transcript, h[:]...)
	}
	t, sum := sha512.Sum512(transcript), new(ed.Point).ScalarBaseMult(total)
	for i, p := range parts {
		block := sha512.Sum512(binary.LittleEndian.AppendUint32(t[:], uint32(i/4)))
		z, _ := ed.NewScalar().SetCanonicalBytes(slices.Concat(block[i%4*16:][:16], make([]byte, 16)))
		h, _ := ed.NewScalar().SetUniformBytes(transcript[20+64*i:][:64])
		r, errR := new(ed.Point).SetBytes(p.signature[:32])
		a, errA := new(ed.Point).SetBytes(p.key[:])
		if errR != nil || errA != nil {
			return false
		}
		sum.Subtract(sum, a.VarTimeMultiScalarMult([]*ed.Scalar{z, h.Multiply(h, z)}, []*ed.Point{r, new(ed.Point).Set(a)}))
	}
	return sum.MultByCofactor(sum).Equal(ed.NewIdentityPoint()) == 1
}

// smallOrder lists every encoding of the eight points of small order,
// including those with y past the field's prime and with a sign on x = 0.
func smallOrder() (encodings [][32]byte) {
	for _, text := range []string{
		"0000000000000000000000000000000000000000000000000000000000000000",
		"0100000000000000000000000000000000000000000000000000000000000000",
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	} {
		b, _ := hex.DecodeString(text)
		encodings = append(encodings, [32]byte(b))
		b[31] |= 0x80
		encodings = append(encodings, [32]byte(b))
	}
	return encodings
}

// withTorsion signs with a key and an R that each have a small-order part.
// Only the cofactored rule always accepts the result.
func withTorsion(rng *rand.Rand) signed {
	pick := func() (*ed.Scalar, []byte) {
		secret, _ := ed.NewScalar().SetUniformBytes(randomBytes(rng, 64))
		torsion, _ := new(ed.Point).SetBytes(smallOrder()[rng.IntN(8)][:])
		return secret, torsion.Add(torsion, new(ed.Point).ScalarBaseMult(secret)).Bytes()
	}
	a, key := pick()
	nonce, r := pick()
	message := randomBytes(rng, 30)
	digest := ChallengeOf((*[32]byte)(r), (*[32]byte)(key), message)
	h, _ := ed.NewScalar().SetUniformBytes(digest[:])
	return signed{[32]byte(key), [64]byte(append(r, h.MultiplyAdd(h, a, nonce).Bytes()...)), message}
}

func toBig(words []uint64) *big.Int {
	n := new(big.Int)
	for _, w := range slices.Backward(words) {
		n.Lsh(n, 64).Or(n, new(big.Int).SetUint64(w))
	}
	return n
}

func plusOrder(s [32]byte) [32]byte {
	negated, _ := scalar{}.minus(order)
	sum, _ := scalarOf(&s).minus(negated)
	return sum.bytes()
}

// eachPath runs test with a checker on every arithmetic that this processor has.
func eachPath(t *testing.T, test func(*testing.T, *Checker)) {
	for name, math := range paths() {
		t.Run(name, func(t *testing.T) { test(t, &Checker{math: math}) })
	}
}

func paths() map[string]arithmetic {
	all := map[string]arithmetic{"library": new(library)}
	for _, kernels := range vector.Available {
		all[kernels.Name], all[kernels.Name+"-only"] = newVectored(kernels, kernels.MinTerms), newVectored(kernels, 0)
	}
	return all
}

func TestEdgeCasesGetOneVerdictEverywhere(t *testing.T) { // fault E1
	rng := rand.New(rand.NewPCG(1, 1))
	var cases []signed
	var want []bool
	add := func(s signed, valid bool) { cases, want = append(cases, s), append(want, valid) }
	for _, key := range smallOrder() { // the 196 cases of ZIP-215
		for _, r := range smallOrder() {
			s := signed{key: key, message: []byte("Zcash")}
			*s.r() = r
			add(s, true)
		}
	}
	for _, s := range honest(rng, 16, 16, 40) {
		add(withTorsion(rng), true)
		oversized, offCurveR, offCurveKey := s, s, s
		*(*[32]byte)(oversized.signature[32:]) = plusOrder([32]byte(s.signature[32:]))
		*offCurveR.r(), offCurveKey.key = [32]byte{2}, [32]byte{2}
		add(oversized, false)
		add(offCurveR, false)
		add(offCurveKey, false)
		s.message = append(s.message, 0)
		add(s, false)
	}
	eachPath(t, func(t *testing.T, c *Checker) {
		for i := range cases {
			s := &cases[i]
			if got := Verify(s.key[:], s.message, s.signature[:]); got != want[i] {
				t.Errorf("case %d: Verify = %v, want %v", i, got, want[i])
			}
			c.AddSingle(&s.key, &s.signature, s.message)
		}
		if got := c.Check(); !slices.Equal(got, want) {
			t.Errorf("batch = %v, want %v", got, want)
		}
		checkHinted(t, c, cases, want)
		c.Reset()
		for i := range cases {
			s := aggregateOf(cases[i : i+1])
			if !scalarOf((*[32]byte)(cases[i].signature[32:])).canonical() {
				s = plusOrder(s)
			}
			addAggregate(c, cases[i:i+1], s)
		}
		if got := c.Check(); !slices.Equal(got, want) {
			t.Errorf("aggregates = %v, want %v", got, want)
		}
	})
}

// checkHinted takes the hints of the cases that c holds. It tests the true ones together, and with each false one.
func checkHinted(t *testing.T, c *Checker, cases []signed, want []bool) {
	hints, keys := slices.Clone(c.Hints()), make([]Key, len(cases))
	for i := range cases {
		keys[i].Public = cases[i].key
	}
	Expand(keys)
	for _, hints := range [][]Hint{hints, make([]Hint, len(hints)), append(hints[1:], Hint{1})} { // the last two are wrong
		for extra := range cases {
			if extra > 0 && want[extra] {
				continue
			}
			c.Reset()
			for i := range cases {
				if want[i] || i == extra {
					c.AddHinted(&keys[i], &hints[i], &cases[i].signature, cases[i].message)
				}
			}
			if got := c.AllHold(); got != want[extra] {
				t.Errorf("with case %d, AllHold = %v", extra, got)
			}
		}
	}
}

func TestSmallOrderKeysAreNotUsable(t *testing.T) { // fault E2
	for _, key := range append(smallOrder(), [32]byte{2}) {
		if UsableKey(&key) {
			t.Errorf("key %x is usable", key)
		}
	}
	rng := rand.New(rand.NewPCG(2, 2))
	for _, s := range append(honest(rng, 4, 4, 0), withTorsion(rng)) {
		if !UsableKey(&s.key) {
			t.Errorf("key %x is not usable", s.key)
		}
	}
}

func TestVerifyRefusesWrongLengths(t *testing.T) {
	s := honest(rand.New(rand.NewPCG(3, 3)), 1, 1, 9)[0]
	if Verify(s.key[:31], s.message, s.signature[:]) || Verify(s.key[:], s.message, s.signature[:63]) {
		t.Error("a short key or signature was accepted")
	}
}

// checkMix adds claims of random sizes, damages some, and compares with the model.
func checkMix(t *testing.T, c *Checker, seed uint64, claims, maxSize, damagePercent int) {
	rng := rand.New(rand.NewPCG(seed, 4))
	pool := append(honest(rng, 40, 12, 400), withTorsion(rng), withTorsion(rng))
	c.Reset()
	var want []bool
	for range claims {
		parts := make([]signed, 1+rng.IntN(maxSize))
		for i := range parts {
			parts[i] = pool[rng.IntN(len(pool))]
		}
		s, damaged := aggregateOf(parts), rng.IntN(100) < damagePercent
		first := &parts[0]
		if damaged {
			first.message = append(slices.Clone(first.message), 0)[:len(first.message)+rng.IntN(2)]
			field := [][]byte{first.key[:], first.signature[:], s[:]}[rng.IntN(3)]
			field[rng.IntN(len(field))] ^= 1 << rng.IntN(8)
		}
		if len(parts) == 1 && rng.IntN(2) == 0 {
			c.AddSingle(&first.key, &first.signature, first.message[:len(first.message)/2], first.message[len(first.message)/2:])
			want = append(want, !damaged || Verify(first.key[:], first.message, first.signature[:]))
		} else {
			addAggregate(c, parts, s)
			want = append(want, !damaged && len(want) > 0 || modelAggregate(parts, s))
		}
	}
	if got := c.Check(); !slices.Equal(got, want) {
		t.Errorf("seed %d, %d claims of up to %d, %d%% damaged:\n got %v\nwant %v", seed, claims, maxSize, damagePercent, got, want)
	}
}

func TestCheckerNamesExactlyTheFalseClaims(t *testing.T) {
	eachPath(t, func(t *testing.T, c *Checker) {
		for seed, shape := range [][2]int{{0, 1}, {1, 1}, {2, 3}, {9, 20}, {300, 1}, {100, 4}, {12, 256}} {
			for _, percent := range []int{0, 2, 30, 100} {
				for _, c.wary = range []int{0, 1} {
					checkMix(t, c, uint64(seed), shape[0], shape[1], percent)
				}
			}
		}
	})
}

func FuzzCheckerAgreesWithTheModel(f *testing.F) {
	f.Add(uint64(1), uint8(40), uint8(6), uint8(10))
	f.Fuzz(func(t *testing.T, seed uint64, claims, size, percent uint8) {
		for _, math := range paths() {
			checkMix(t, &Checker{math: math}, seed, int(claims), 1+int(size%16), int(percent%101))
		}
	})
}

// Without weights, two frames could hide each other's error.
func TestErrorsInTwoFramesDoNotCancel(t *testing.T) {
	all := honest(rand.New(rand.NewPCG(5, 5)), 80, 80, 30)
	one, _ := ed.NewScalar().SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
	eachPath(t, func(t *testing.T, c *Checker) {
		for i, shift := range []*ed.Scalar{one, ed.NewScalar().Negate(one)} {
			parts := all[40*i:][:40]
			s := aggregateOf(parts)
			shifted, _ := ed.NewScalar().SetCanonicalBytes(s[:])
			addAggregate(c, parts, [32]byte(shifted.Add(shifted, shift).Bytes()))
		}
		if got := c.Check(); got[0] || got[1] {
			t.Errorf("Check = %v, want both false", got)
		}
		if got, want := c.Challenge(41), ChallengeOf(all[41].r(), &all[41].key, all[41].message); got != want {
			t.Errorf("Challenge = %x, want %x", got, want)
		}
	})
}

func TestWideArithmeticAgreesWithBigInt(t *testing.T) {
	rng, modulus := rand.New(rand.NewPCG(6, 6)), toBig(order[:])
	fill := func(words []uint64) *big.Int {
		for i := range words {
			words[i] = []uint64{0, 1<<64 - 1, order[i%4], order[i%4] - 1, rng.Uint64()}[rng.IntN(5)]
		}
		return toBig(words)
	}
	for round := range 20000 {
		var x wide
		var f factor
		var n [8]uint64
		fill(x[:11])
		if round%4 == 0 { // a remainder of 2^252 or more on the way
			copy(x[rng.IntN(8):], append([]uint64{order[0] - 1, order[1], 0, order[3]}, make([]uint64, 8)...))
		} else {
			want := toBig(x[:])
			want.Add(want, new(big.Int).Mul(fill(f[:]), fill(n[:])))
			if x.addProduct(f, &n); toBig(x[:]).Cmp(want) != 0 {
				t.Fatalf("adding %x times %x gave %x, want %x", f, n, x, want)
			}
		}
		if got := x.reduce(); toBig(got[:]).Cmp(new(big.Int).Mod(toBig(x[:]), modulus)) != 0 {
			t.Fatalf("%x reduces to %x", x, got)
		}
	}
}

func BenchmarkCheck(b *testing.B) {
	all := honest(rand.New(rand.NewPCG(7, 7)), 8192, 8192, 40)
	for name, math := range paths() {
		for _, shape := range []struct{ signatures, perFrame, falseEvery int }{
			{1, 1, 0}, {4, 1, 0}, {16, 1, 0}, {64, 1, 0}, {1024, 1, 0}, {1024, 1, 1024}, {1024, 1, 20}, {1024, 1, 1},
			{2048, 256, 0}, {8192, 256, 0}, {8192, 256, 1}, {8192, 32, 1}, {8192, 16, 1}, {8184, 12, 1}, {8190, 10, 1}, {8192, 8, 1},
		} {
			c := &Checker{math: math}
			for i := 0; i < shape.signatures; i += shape.perFrame {
				parts := all[i:][:shape.perFrame]
				s := aggregateOf(parts)
				if shape.perFrame == 1 {
					s = [32]byte(parts[0].signature[32:])
				}
				if shape.falseEvery > 0 && i/shape.perFrame%shape.falseEvery == 0 {
					s[0] ^= 1
				}
				if shape.perFrame == 1 {
					c.AddSingle(&parts[0].key, (*[64]byte)(slices.Concat(parts[0].r()[:], s[:])), parts[0].message)
				} else {
					addAggregate(c, parts, s)
				}
			}
			b.Run(fmt.Sprintf("%s/%d-in-frames-of-%d/false-every-%d", name, shape.signatures, shape.perFrame, shape.falseEvery), func(b *testing.B) {
				for b.Loop() {
					c.Check()
				}
				b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*shape.signatures), "µs/signature")
			})
		}
	}
}

// traffic has senders that follow Zipf's law among three million.
func traffic() ([]signed, []Key) {
	rng := rand.New(rand.NewPCG(9, 9))
	all, keys := make([]signed, 1<<16), make([]Key, 1<<16)
	for i := range all {
		seed := binary.LittleEndian.AppendUint64(make([]byte, 24), uint64(math.Pow(3e6, rng.Float64())))
		key, message := ed25519.NewKeyFromSeed(seed), randomBytes(rng, 44)
		all[i] = signed{[32]byte(key[32:]), [64]byte(ed25519.Sign(key, message)), message}
		keys[i].Public = all[i].key
	}
	Expand(keys)
	return all, keys
}

// BenchmarkBatch times a gateway's whole check of a batch, and then the two parts into which vouchers split it.
func BenchmarkBatch(b *testing.B) {
	all, keys := traffic()
	for _, kernels := range vector.Available {
		c := &Checker{math: newVectored(kernels, kernels.MinTerms)}
		single := func(i int) { c.AddSingle(&all[i].key, &all[i].signature, all[i].message) }
		for i := range all {
			single(i)
		}
		hints := slices.Clone(c.Hints())
		for _, part := range []struct {
			name string
			add  func(i int)
			run  func() bool
		}{
			{"whole", single, func() bool { return c.Check()[0] }},
			{"hints", single, func() bool { return c.Hints() != nil }},
			{"hinted", func(i int) { c.AddHinted(&keys[i], &hints[i], &all[i].signature, all[i].message) }, c.AllHold},
		} {
			for _, size := range []int{128, 512, 2048} {
				b.Run(fmt.Sprintf("%s/%s/%d", kernels.Name, part.name, size), func(b *testing.B) {
					for first := 0; b.Loop(); first = (first + size) % len(all) {
						c.Reset()
						for i := range size {
							part.add(first + i)
						}
						if !part.run() {
							b.Error("a signature was refused")
						}
					}
					b.ReportMetric(float64(b.Elapsed())/float64(b.N*size), "ns/signature")
				})
			}
		}
	}
}

// BenchmarkRun checks full frames, as a verifier does, on every core.
func BenchmarkRun(b *testing.B) {
	all, keys := traffic()
	var sums [][32]byte
	for parts := range slices.Chunk(all, 256) {
		sums = append(sums, aggregateOf(parts))
	}
	for _, kernels := range vector.Available {
		for _, size := range []int{2560, 10240, 16384, 32768, 65536} {
			b.Run(fmt.Sprintf("%s/%d", kernels.Name, size), func(b *testing.B) {
				b.RunParallel(func(pb *testing.PB) {
					for c := (&Checker{math: newVectored(kernels, kernels.MinTerms)}); pb.Next(); c.Reset() {
						for i := range size {
							if c.AddPartBy(&keys[i], all[i].r(), all[i].message); i%256 == 255 {
								c.EndAggregate(&sums[i/256])
							}
						}
						if slices.Contains(c.Check(), false) {
							b.Error("a frame was refused")
						}
					}
				})
				b.ReportMetric(float64(b.Elapsed())*float64(runtime.GOMAXPROCS(0))/float64(b.N*size), "core-ns/signature")
			})
		}
	}
}
