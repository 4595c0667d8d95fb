# Checking signatures

## The problem

Signatures were 88% of replay's CPU on the library path, and admission pays for them again. The prototype, on Zen 5 with skewed senders:

| way | checked together | µs each |
| --- | --- | --- |
| `crypto/ed25519` | 1 | 53 |
| `filippo.io/edwards25519`, aggregated | 64 | 26 |
| `curve25519-voi`, keys merged | 64; 16,384 | 15; 9.0 |
| the same, keys kept decoded | 16,384 | 7.2 |
| AVX-512 IFMA, keys merged | 64; 1,024; 16,384 | 6.0; 3.6; 2.8 |

## What we built

One checker does the hashing order, the scalars, the merging of keys and the search for false claims. Under it are two
implementations of three calls: hash, decode and sum. One is a library, and the other has kernels for AVX-512 and [for AVX2](#without-ifma). They are tested against each other and against the equation written on a third library.
We keep no decoded keys: that is 384 MB for a fifth of the library path and under a tenth of the vector path.

`BenchmarkCheck`, all keys distinct, µs a signature, one run on a shared machine:

| signatures | library | vector |
| --- | --- | --- |
| 1 | 47 | 223 |
| 4 | 23 | 48 |
| 16 | 20 | 18 |
| 64 | 18 | 4.4 to 7.3 |
| 1,024 | 11 | 2.1 to 3.6 |
| 8,192, in frames of 256 | 13 | 2.4 to 3.5 |

The vector sum has a fixed cost of about 200 µs, so sums of under about 20 terms go to the library. Windows of 11 bits, the prototype's best at
65,536 signatures, lost to 8 or 9 at our sizes (1,047 against 680 ns a term at 8,192 terms). We blamed the sizes, [wrongly](#around-the-field).
Weights have 63 bits and not 64, so that a 191-bit scalar never carries into a window where one bucket would hold half the points.

## Without IFMA

On Zen 3 the release replayed 458,000 to 535,000 transfers a second on 8 cores, no more than the baseline. Of 14.8 µs for each, 6.6 were
squarings for the square roots that decode points, and 4.6 the sum. The library does one root at a time, and each squaring waits for the last.

### The field

The decoder and the bucket method already kept eight lanes busy, so what was missing was a multiplier. We built three. Nanoseconds an
element on a quiet Zen 3, over 32 independent elements, in three runs; `signature-checks/run.sh` times the losers.

| arithmetic | instructions for a product | square | multiply |
| --- | --- | --- | --- |
| `curve25519-voi`, one at a time; from the profile | | about 17 | |
| four words, MULX and ADX | about 70, for one | 10.1; 9.3; 9.0 | 12.2; 11.9; 12.2 |
| ten limbs, AVX2's 32-bit multiplier | about 240, for four | 5.4; 6.3; 5.5 | 7.7; 7.0; 7.3 |
| **five limbs, double-precision FMA** | about 140, for four | 3.9; 4.7; 4.2 | 6.6; 6.9; 6.4 |
| the same, aligned and interleaved; tuning that the losers did not get | | 3.4; 3.3; 2.9 | 5.1; 5.4; 5.0 |

FMA also has IFMA's five limbs of 51 bits, so the Go code, the table and the point formula serve both. Its risk is a rounding that loses a bit
only at the limits of its limbs, which no test on random points would find, and which would split verifiers. The margin is that thin: the middle column
of a product can pass 2^53 by a few thousand. So the generator carries a bound with every value, and stops if an exact step could overflow.
The tests use limbs at their limits. We broke the generator in two ways to check them: leaving out the middle column's extra rounding, and lowering the
anchor by a thousandth of its margin. The limb test caught both. The test of sums over real points missed the first.

Not measured: Intel, and Zen 2. Skylake has two ports for floating point and three for integers, so by the count the two AVX2 fields should tie there.

### Around the field

Transfers a second on 8 cores of the Zen 3, in thousands. Rows ran at different times on a shared host, so small steps are within its noise.

| step | runs |
| --- | --- |
| the release | 458; 535; 510 |
| FMA kernels, and SHA-512 in four lanes (0.44 to 0.30 µs a transfer) | 799; 1,018; 897, and later 688; 1,065; 1,034 |
| windows that end where scalars end; aligned vectors; interleaved columns | 1,008; 1,196; 1,227 |
| runs of up to 16,384 signatures, not 8,192 | 1,121; 1,197; 1,251 |

- **Windows.** A window of 9 or 10 bits held the last bit or two of every 191-bit scalar. Those points fell into one or two buckets, and so into
  one or two lanes. That, and not the size of a run, was why wide windows had lost. Now a cost model cuts each stretch of bits evenly.
- **Alignment.** A comment said that `new` aligned the working memory. Go puts 8 bytes before an object that has pointers, so vectors lay across
  cache lines, with IFMA too. With that mended, a squaring went from about 3.9 to 3.4 ns. A test now checks the addresses.
- **Interleaving.** A pass in the generator reorders the columns within 16 registers: 45 to 41 ns for a point addition. Its look-ahead made no
  difference from 30 to 120 steps. The kernels still start only about two and a half instructions a cycle, of a possible four.

| tried or weighed | result |
| --- | --- |
| sending every third or fifth addition to a multiplier, to balance the ports | 42 to 44 ns an addition against 40 to 43; dropped |
| starting a bucket from its first point, at one product and not seven (commit `e5335cf`) | 4.8 to 4.9 µs a signature against 4.7, and the same 14.7 in forged frames; dropped |
| keeping keys decoded | not built: decoding is a quarter of replay's CPU and keys a third of that, so 8% if every key hit |
| affine buckets with a shared inversion | not built: about 6 products against 7, on another curve form, whose exceptional cases an operator could aim at |
| our own SHA-256 for AVX2 | not built: the library uses SHA-NI, and is 6% of the CPU |

`BenchmarkCheck` on the Zen 3, all keys distinct, µs a signature, the median of three runs that each took the best of three:

| signatures | library | AVX2 |
| --- | --- | --- |
| 1 | 57 | 53 |
| 64 | 26 | 10.4 |
| 1,024 | 18 | 4.8 |
| 1,024, all false | 109 | 72 |
| 8,192 in forged frames of 256; 32; 16 | 19; 23; 24 | 6.8; 14.7; 22 |
| in forged frames of 10; 8 | 28; 27 | **30; 29** |

Forged frames of about a dozen signatures or fewer got up to 18% slower. Their points are decoded in lanes, and again by the library, which takes no coordinates.
But the cap on frames lets a block of those hold under half of the signatures allowed, and the fullest forged block fell from 1.59, 1.26 and 1.36 s to 1.02, 1.03 and 1.12.
The caps stay as they are, since processors without AVX2 still take the library.

What is left of about 5.5 µs a transfer: 1.8 adding points to buckets, 1.4 square roots, and the rest spread thin.

The sum has since [lost its buckets](vouchers.md#the-sum).

## False signatures

Halving finds one false signature in 1,024 for 27 µs each on the library path, against 47 alone. With many it is worse than checking
alone, so it has a budget, and the worst mix costs 74. The sequencer keeps clients who have sent one in a lane of their own.

Frames first got the same search. But only the operator can make a frame false, and it can make all of them so. Blocks of forged
frames of about 30 distinct keys, on the library path:

| version | µs a signature |
| --- | --- |
| joint test, halving, then alone (Zen 5, loaded) | 29 |
| joint test, then alone with no weight (Zen 3, quiet) | 30 |
| and no joint test for 32 checks after a false frame (Zen 3, quiet) | 24 |

Forging one frame in 400 costs the same 24, so there is no better rate for the attacker to pick.

### Where it ended

Transfers a second on 8 cores, in thousands, in turn, with the state's changes in as well.

| machine | against | its runs | ours |
| --- | --- | --- | --- |
| Zen 3 | the baseline | 485; 493; 537 | 1,227; 990; 1,435 |
| Zen 3, a shorter run | go-ethereum | 27.3; 25.7; 28.3 | 1,002; 1,211; 1,219: 37, 47 and 43 times, short of the 50 hoped for |
| Zen 5, with IFMA | the release | 1,552; 1,444; 1,573 | **1,324; 1,293; 1,223** |

The last row is a loss, though each transfer takes less CPU. Longer runs are not its cause: 8,192 gave 1,223, 1,248 and 1,300 against 1,470, 1,271 and 1,095.
The thread that executes took 1.64 s of a 2.20 s run, and over two fifths of that in writing cells. We did not find the commit.
