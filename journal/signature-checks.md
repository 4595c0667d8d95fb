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
implementations of three calls: hash, decode and sum. They are tested against each other and against the equation written on a third library.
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

The vector sum has a fixed cost of about 200 µs, so sums of under 20 terms go to the library. Windows of 11 bits, the prototype's best at
65,536 signatures, lost to 8 or 9 at our sizes (1,047 against 680 ns a term at 8,192 terms). Larger runs would delay a block's first frame.
Weights have 63 bits and not 64, so that a 191-bit scalar never carries into a window where one bucket would hold half the points.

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
