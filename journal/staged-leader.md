# A staged leader

## The problem

A leader alone accepted about 800,000 a second on 8 cores, and the aim is two million. Its one serial thread decoded, ran the rules, worked out each
transaction's gas, wrote frames and took fingerprints. And its session let no more wait to be run than would fit if each took 4,096 gas, which kept batches small.

## The design

    sketch → order → decode → rules → frame → Raft → answer
                   ↘ aggregate ─────↗

- **Sketches.** Whoever hands in a job reads each transaction once: its hash, its last block, and its fixed and worst gas. The session then seldom reads bytes.
- **The runner** has the state, and runs drafts, markers and the operator's own transactions. It leaves the builder a list of what to write.
- **The builder** never reads the provisional state. It tells the preview which frame holds what, through a `Scribe`.
- **Two locks.** Between the two, the state is ahead of the preview's steps. So a rebuild, or a copy of a book, stops the runner and waits for the builder. Without that wait,
  `TestAPreviewThatIsRebuiltUnderLoadMissesNothingBetweenTheStages` saw 7 to 9 builds in place of 6. A commit takes only the second lock, and never stops the rules.
- **Turns stay.** They fit the same stages, and lost the goroutine that framed beside them. Deleting them would have taken most of a wide chain's capacity, and made no stage simpler.

## Measured

`BenchmarkLeader` with `-work 32000000`, 3 million accounts and a fresh seed for each run, on an AMD EPYC virtual machine of 32 cores. Four runs of 8 cores each went side by side,
and the two builds took turns. In the order of the columns, the host withheld 73, 28 and 6 processor seconds of the new build's 130 to 140 s, and 35, 1 and 17 of release 0.4.0's 34 to 41.

| | release 0.4.0 | staged, with the faster rules |
| --- | --- | --- |
| thousands a second | 703; 847; 786 | **1,242; 1,259; 1,311** |
| with the hot skew | 613; 826; 841 | **1,115; 1,008; 1,227** |
| p99 at 400,000 a second, hot, in ms | 347; 17.5; 14.3 | 12.5; 18.7; 12.0 |
| p99 at 40,000 | 36; 2.5; 4.5 | 3.0; 3.2; 3.2 |

That build also hashed chunks on several cores, which was then dropped.

### Each change

These rows ran beside each other, with busier neighbours than the table above. So compare down a column, and not with that table.

| build | thousands a second | gain |
| --- | --- | --- |
| the faster rules, and the old leader | 742; 838; 959 | |
| and sketches, with each transaction at its own worst gas | 813; 907; 1,047 | 8 to 10% |
| and the stages | 1,005; 1,090; 1,304 | 20 to 25% |
| and the posted state decoded on another core, decoders that check keys, parallel hashing, and batches of at most 4,096 | 913; 1,072; 1,219 | none |

On 0.4.0's rules, the sketches and the worst gas took 710, 766 and 780 to 810, 865 and 849.
At a width of 4 with `-work 8000000`, all the changes took 695, 759 and 762 to 1,252, 1,169 and 889.

The posted state's decoder was not timed by itself. It is for the session, which waited for the posted state's lock whenever it met new keys. On a crowded machine that wait fell
from 266 ns a transaction to 64, in one run each, with the faster rules coming between. Decoders that check keys were not timed either: the exchange mix has few.

### Where the time goes

Nanoseconds for each transaction, in the three runs of the first row. A stage that is busy may be waiting for a core.

| stage | busy | waits |
| --- | --- | --- |
| `sketch` | 201 to 209 | |
| `order` | 285 to 321 | 418 to 464 for the rules, and 30 to 37 for the posted state |
| `decode`, for both runs | 355 to 381 | |
| `aggregate` | 304 to 333 | |
| **`rules`** | **757 to 799** | under 5 for each thing |
| `frame` | 161 to 169 | 599 to 634 for input |
| `posted`, which had not run the last block yet | 558 to 600 | 42 to 44 for readers |

**So the rules are the limit, and their thread never waits.** Two million needs them in 500 ns. The next limit is `order`, at about three million.

## What failed

- **Hashing a chunk on several cores** ([the patch](staged-leader/parallel-digest.patch)). Every answer waits while Raft's state machine hashes a chunk, so we took that for the tail.
  The p99 at 400,000 was 12.5, 18.7 and 12.0 ms with it, and 11.3, 10.8 and 11.4 without. The old leader on the faster rules had 19.5, 13.8 and 12.6.
- **Batches of at most 4,096,** to stay in the cache. They were 2 to 9% slower than the row before, and their p99 was 13.1, 9.8 and 13.4.
- **Our first timing of the stages** panicked in the benchmark's own report, after a rebase that we had not run.

## What is left

- **A follower is only as fast as its leader.** With all three running the rules on 24 cores, and offered all that it could take, the leader accepted 800,000 to 1,049,000.
  After 11 to 15 s of that, the slower follower was 0.5 to 0.9 s behind, which a takeover would wait for. Nothing yet slows a leader to its followers' pace.
- A follower's thread still takes fingerprints, and copies results for its feed.
- Each transaction is parsed twice on the leader. The gate's own parse could give the sketch.
