# S1: the default caps were too high for one verifier

Status: fixed

This also covers S2 and K9.

**How it showed.** At caps of 2,300,000 signatures and 12,500,000 work, the drill over a whole window failed. The verifier fell 164 blocks behind, and used 109 of its 159 clock blocks with no censor.
At the release's 420,000 and 2,800,000, a hostile block took 2.03 s of 2 without vector kernels.

**Cause.** The caps were chosen for a million a second with four verifiers, and sized by replay alone.

**Fix.** A new chain has 220,000 signatures, 1,700,000 work and 20 MiB, and a floor with the same signatures and work. The released caps reach these in one decree, which can at most halve a chunk's room.
The drill now fills all the bytes that the other lanes leave, and fails with under a third of the clock to spare.

**Tests.** `operate.TestAChainWithNoFloorGetsTheSmallestCapsByDecreeAndIsBraked` and `bench.TestADrillFailsWithUnderAThirdOfTheClockToSpare`. Speed is judged by [the drill](../../docs/watchers/drill.md), and by no test.

**Cost.** The default ceiling falls from 1.15 million to 110,000 a second. The backlog's limit is counted in blocks at the floor, so at 40,000 a second an undecided batch stops new transactions after about 100 minutes, where it took about 9 hours.

Second reading: the drill passed on a927dbb with a drawn seed, 3013486932, with vector kernels and no padding. Everything shared 6 cores, as did a test run for part of the time.
The verifier was killed 259 moves into 201 duels, fell 67 blocks behind, braked for 143, and used 53 of 159 clock blocks. Of the liars, 152 lost to a proof and 49 on the clock. No false root was final.
The pages on moving a chain and on overload still spoke of the old caps, and were mended.
