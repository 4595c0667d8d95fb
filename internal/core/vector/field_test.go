package vector

import (
	"math"
	"math/big"
	"math/rand/v2"
	"os"
	"regexp"
	"testing"
)

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

// form is how one set of kernels stores a limb, and what it promises of its size.
type form struct {
	least, most int64
	encode      func(limb int64, place int) uint64
	decode      func(bits uint64, place int) (limb int64, whole bool)
}

var forms = map[string]form{
	"avx512": {
		0, limbMask + 1<<17,
		func(limb int64, _ int) uint64 { return uint64(limb) },
		func(bits uint64, _ int) (int64, bool) { return int64(bits), true },
	},
	"avx2": {
		-(1<<50 + 1<<10), 1<<50 + 1<<10,
		func(limb int64, place int) uint64 { return math.Float64bits(math.Ldexp(float64(limb), 51*place)) },
		func(bits uint64, place int) (int64, bool) {
			limb := math.Ldexp(math.Float64frombits(bits), -51*place)
			return int64(limb), limb == math.Trunc(limb)
		},
	},
}

// extreme draws limbs at and near the limits, where carries and roundings go wrong,
// and which random points never reach. Often all five pull the same way.
func (f form) extreme(rng *rand.Rand) (x [limbs]uint64) {
	edges := []int64{f.least, f.most, 0, 1, 1 << 50, limbMask - 19, limbMask - 18, limbMask, -19, -1 << 50, 1 << 25, f.least + rng.Int64N(f.most-f.least)}
	edges = edges[:[]int{2, len(edges)}[rng.IntN(2)]]
	limb, alike, spread := edges[rng.IntN(len(edges))], rng.IntN(3) == 0, int64(1)<<(rng.IntN(2)*rng.IntN(50))
	for place := range x {
		if !alike {
			limb = edges[rng.IntN(len(edges))]
		}
		x[place] = f.encode(min(max(limb+rng.Int64N(spread)-spread/2, f.least), f.most), place)
	}
	return x
}

func (f form) fill(rng *rand.Rand, x *bundle) {
	for i := range bundleLanes {
		for place, limb := range f.extreme(rng) {
			x[i/lanes][place][i%lanes] = limb
		}
	}
}

// value returns the element in a lane, and fails if a limb breaks the form.
func (f form) value(t *testing.T, x *elements, lane int) *big.Int {
	n := new(big.Int)
	for place := limbs - 1; place >= 0; place-- {
		limb, whole := f.decode(x[place][lane], place)
		if !whole || limb < f.least || limb > f.most {
			t.Fatalf("limb %d is %#x, which is not carried", place, x[place][lane])
		}
		n.Lsh(n, 51).Add(n, big.NewInt(limb))
	}
	return n
}

func add(a, b *big.Int) *big.Int { return new(big.Int).Add(a, b) }
func sub(a, b *big.Int) *big.Int { return new(big.Int).Sub(a, b) }
func mul(a, b *big.Int) *big.Int { return new(big.Int).Mul(a, b) }
func mod(a *big.Int) *big.Int    { return new(big.Int).Mod(a, prime) }

type operation struct {
	run  func(out, a, b *bundle)
	want func(a, b *big.Int) *big.Int
}

func arithmetic(k *Kernels) map[string]operation {
	return map[string]operation{
		"add": {k.add, add}, "sub": {k.sub, sub}, "mul": {k.mul, mul},
		"square": {func(out, a, _ *bundle) { *out = *a; k.square(out, 1) }, func(a, _ *big.Int) *big.Int { return mul(a, a) }},
	}
}

func checkField(t *testing.T, k *Kernels, rng *rand.Rand) {
	all, same := arithmetic(k), func(a, _ *big.Int) *big.Int { return a }
	all["copy"] = operation{func(out, a, _ *bundle) { *out = *a }, same}
	all["thaw"] = operation{func(out, a, _ *bundle) { var n integers; k.freeze(&n, a); k.thaw(out, &n) }, same}
	checkOperations(t, k, forms[k.Name], rng, all)
}

func checkOperations(t *testing.T, k *Kernels, input form, rng *rand.Rand, all map[string]operation) {
	f := forms[k.Name]
	var a, b, out bundle
	var frozen integers
	input.fill(rng, &a)
	input.fill(rng, &b)
	for name, op := range all {
		op.run(&out, &a, &b)
		k.freeze(&frozen, &out)
		for i := range bundleLanes {
			v, lane := i/lanes, i%lanes
			x, y := input.value(t, &a[v], lane), input.value(t, &b[v], lane)
			want, got := mod(op.want(x, y)), forms["avx512"].value(t, &frozen[v], lane)
			if mod(f.value(t, &out[v], lane)).Cmp(want) != 0 || got.Cmp(want) != 0 || frozen.isZero(i) != (want.Sign() == 0) {
				t.Fatalf("%s of %v and %v gave %v, want %v", name, x, y, got, want)
			}
		}
	}
}

// checkAddition gives the point kernels extreme limbs. Those are on no curve, but
// the formula is a polynomial, and must hold for any.
func checkAddition(t *testing.T, k *Kernels, rng *rand.Rand) {
	f := forms[k.Name]
	var p, q bundle
	f.fill(rng, &p)
	f.fill(rng, &q)
	table, indexes := make([]niels, lanes), make([]uint32, lanes*(1+prefetchRows))
	for lane := range table {
		table[lane].set(&q[0], &q[1], &q[2], lane)
		indexes[lane] = uint32(lane)<<nielsShift | rng.Uint32N(2)
	}
	added, trail, chained := p, [2]bundle{p}, p
	k.addPoints(added.base(), q.base(), k.twiceD.base())
	k.accumulate(trail[0].base(), &table[0][0], &indexes[0], 1)
	accumulated := trail[1]
	k.addPoints(chained.base(), accumulated.base(), k.twiceD.base())
	products := f
	if k.Name == "avx512" {
		products.most = 1 << 61
	}

	for lane := range lanes {
		of := func(x *bundle, i int) *big.Int {
			if x == &accumulated { // which alone need not be carried
				return products.value(t, &x[i], lane)
			}
			return f.value(t, &x[i], lane)
		}
		check := func(name string, got *bundle, plus, minus, t2d, z *big.Int) {
			a, b := mul(sub(of(&p, 1), of(&p, 0)), minus), mul(add(of(&p, 1), of(&p, 0)), plus)
			c, d := mul(of(&p, 3), t2d), mul(of(&p, 2), add(z, z))
			e, f, g, h := sub(b, a), sub(d, c), add(d, c), add(b, a)
			for i, want := range []*big.Int{mul(e, f), mul(g, h), mul(f, g), mul(e, h)} {
				if mod(of(got, i)).Cmp(mod(want)) != 0 {
					t.Fatalf("%s: coordinate %d is wrong in lane %d of %x and %x", name, i, lane, p, q)
				}
			}
		}
		for got, q := range map[*bundle]*bundle{&added: &q, &chained: &accumulated} {
			check("addPoints", got, add(of(q, 1), of(q, 0)), sub(of(q, 1), of(q, 0)), mul(of(q, 3), of(k.twiceD, 0)), of(q, 2))
		}
		if indexes[lane]&1 == 0 {
			check("accumulate", &accumulated, of(&q, 0), of(&q, 1), of(&q, 2), big.NewInt(1))
		} else {
			check("accumulate, subtracting", &accumulated, of(&q, 1), of(&q, 0), new(big.Int).Neg(of(&q, 2)), big.NewInt(1))
		}
	}
}

// IFMA's arithmetic takes any limb of 52 bits, which is more than it leaves.
func TestIFMATakesLimbsOf52Bits(t *testing.T) {
	if len(Available) == 0 || Available[0].Name != "avx512" {
		t.Skip("this processor has no AVX-512 IFMA")
	}
	rng, wide := rand.New(rand.NewPCG(6, 6)), forms["avx512"]
	wide.most = 1<<52 - 1
	for range 500 {
		checkOperations(t, Available[0], wide, rng, arithmetic(Available[0]))
	}
}

func TestFieldAtTheLimitsOfItsLimbs(t *testing.T) {
	eachKernels(t, func(t *testing.T, k *Kernels) {
		rng := rand.New(rand.NewPCG(2, 2))
		for range 1500 {
			checkField(t, k, rng)
			checkAddition(t, k, rng)
		}
	})
}

func FuzzFieldAtTheLimitsOfItsLimbs(f *testing.F) {
	f.Add(uint64(1))
	f.Fuzz(func(t *testing.T, seed uint64) {
		eachKernels(t, func(t *testing.T, k *Kernels) {
			rng := rand.New(rand.NewPCG(seed, 0))
			checkField(t, k, rng)
			checkAddition(t, k, rng)
		})
	})
}

// The assembler accepts these in any function, and a processor with AVX-512 would run them.
func TestAVX2KernelsUseNothingFromAVX512(t *testing.T) {
	text, err := os.ReadFile("kernels_amd64.s")
	if err != nil {
		t.Fatal(err)
	}
	kernels := regexp.MustCompile(`(?s)Requires: [^\n]*\nTEXT ·\w+AVX2\(.*?\tRET\n`).FindAll(text, -1)
	if len(kernels) != 9 {
		t.Fatalf("found %d AVX2 kernels, want 9", len(kernels))
	}
	forbidden := regexp.MustCompile(`AVX512\w*|\b([XY](1[6-9]|[23]\d)|[ZK]\d+)\b`)
	for _, kernel := range kernels {
		if found := forbidden.Find(kernel); found != nil {
			t.Errorf("%s is used in %.100s", found, kernel)
		}
	}
}
