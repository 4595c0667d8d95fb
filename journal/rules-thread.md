# The rules' one thread

## The problem

Without [speculation](marks.md), `bench replay --mix exchange` on 32 cores was a quarter to 44% slower than a1dfb71. Those runs were of 89b71c87: 683, 794 and 883 thousand a second against 677, 1,055 and 1,342, and in longer runs 841, 1,044 and 921 against 984, 1,705 and 1,642.
We looked for what one thread could win back. Two small gains were ready only after 0.3.0 was first frozen, and [were taken later](#what-was-taken).

All figures are from 32-core Zen 3 virtual machines, with 3 million accounts. [The comparison with go-ethereum](../docs/evaluators/performance.md#replay) was run again at 15a65b8b, on 8 of those cores.
A transfer took 228, 170 and 175 µs of processor time in go-ethereum, and 6.1, 5.6 and 5.8 in Quayside. Whole clusters are not compared here.

## The roofline

The rules' thread takes about 900 ns for a transaction of the exchange mix, so no pipeline around it can pass 1.1 million a second. All the work takes 9.5 µs, which 32 cores would do 3.4 million times a second.
Operations have about half of that thread, the prefetcher a quarter, and cutting waves under a tenth. The first block takes 300 to 350 ms, and the others about 80.

## What we tried

Runs differ by more than most of these gains. So [the trials](rules-thread/trials.patch) switch variants from block to block within one run, and a figure is a run's median in ns a transaction.

| idea | without | with | verdict |
| --- | --- | --- | --- |
| Prefetch the buffer of old cells | 1,049; 960; 908 | 1,079; 1,033; 999 | worse |
| Prefetch the record | the same | 1,087; 904; 1,081 | unclear, since three later runs gained 8% or more |
| Prefetch the decoded frame | the same | 1,003; 898; 1,001 | noise |
| Fetch the next keys again | the same | 971; 993; 922 | noise |
| No prefetcher for operations | the same | 1,198; 1,083; 1,071 | We had guessed that memory was the limit, but this costs only 15%. |
| A second decoder, with transfers | 410; 393; 435 | 434; 372; 426 | noise |
| Compare cells after each frame, and not after 64, with transfers | 433; 406; 437 | 407; 359; 402 | 6 to 12%; two controls differed by up to 6% |
| Separate spare buffers for long waves, in the same patch: a light block after heavy ones | 1,329; 1,175; 1,212 | 1,091; 976, and 1,612 on a busy host | from 22 to 33% over a heavy block, to 14% at most |

| idea, in whole runs | without | with | verdict |
| --- | --- | --- | --- |
| Touched slabs for a market's first orders: the first block, in ms | 351; 261; 317 | 247; 216; 234 | a gain, once in a chain's life |
| Huge pages under a new record, in the same patch | the same | 257; 280; 256 | unclear |
| Both, and only two blocks checked ahead | the same | 214; 176; 188 | Short runs of signatures [cost more with IFMA](replay-pipeline.md), where we did not try it. |
| A profile-guided build, in thousands a second | 833; 868; 862 | 895; 878; 919 | 5%, for compiling every package again in CI |

The two patches pass the tests of `state`, `execute` and `replay`. We reckon that together they give under a tenth. The rest needs the rules on several cores, which [turns](turns.md) allow.

## What was taken

Both patches, but not the shorter look ahead, with [the changes for listed markets](listings.md#a-second-look). They were timed together against fd0fdb29, in turn, with `--txs 2400000` and fresh seeds.

| thousands a second | before | after |
| --- | --- | --- |
| exchange, 8 cores | 715; 850; 778 | 924; 884; 890 |
| exchange, 32 cores | 799; 828; 878 | 789; 892; 961 |
| its first block, in ms | 570; 399; 320 | 290; 267; 240 |
| transfers, 32 cores | 1,892; 2,196; 2,200 | 2,202; 2,427; 2,219 |

So they give about 8% on 32 cores, much of it once in a chain's life. A long run [is still 37 to 44% slower](../docs/evaluators/performance.md#replay) than a1dfb71's. A new profile had the rules' thread busy for 2.3 s of a run's 2.7, as before.

| weighed, and not built | why not |
| --- | --- |
| Run an ordinary frame as a turn, and undo it if the shared spare was short | It is speculation again: anybody could switch it off, and turns cost a third more processor time. |
| Two cores take alternate frames, and each fetches for its next while the other runs | It would hide the prefetcher's quarter, but reads cells while they are written. |
