# One queue for CI

CI took 43 minutes. It had seven stages in a row, and each waited for its slowest test. [Flaky tests](flaky-tests.md) had been met by running less
at once, with a count of clusters that did not know what a cluster costs.

## Where the time goes

Each test ran once in a process of its own at 991b114e, with its files in memory. Other work kept the 32 cores at a load of 10 to 270, so the
seconds on the clock are too long, most of all in the rows marked *. The host withheld under 0.1%. Processor time includes children.

| tests | jobs | seconds | of processor | largest, in GB |
| --- | --- | --- | --- | --- |
| `e2e/operate` | 36 | 977 | 2,303 | 1.2 |
| the rest of `e2e` | 99 | 1,488 | 1,319 | 1.7 |
| sequencer, validator and verifier | 334 | 2,850 | 1,206 | 1.3 |
| `audit`, `bench` and `chaos` * | 48 | 1,259 | 1,372 | 3.3 |
| `gamesim`, with the large attacks * | 15 | 1,816 | 1,135 | 2.1 |
| `replay` and `comet` | 148 | 360 | 131 | 2.9 |
| every other package, each as one job | 103 | 816 | 692 | 4.7 |
| race: the small packages | 594 | 1,549 | 669 | 2.5 |
| race: a sample of the five large ones, with their heaviest * | 75 of 482 | 3,983 | 2,483 | 3.9 |
| fuzzing, 200 inputs each | 70 | 1,251 | 1,819 | 0.9 |
| the explorer and the app | 1 | 216 | 1,244 | 13.3 |
| the checker, and Python * | 2 | 556 | 522 | 2.3 |

A node's test uses 0.4 of a core, and one of `e2e/operate` 2.4. With lint and the rest of the race run, the whole is about 20,000 s of
processor: 10.5 minutes of 32 cores. Booking 19 cores gives an estimate of 20 to 24 minutes with the builds. No whole run had been timed when this
was written.

## The design

`scripts/queue` generates, then builds, and then runs everything else from one queue, the longest first.

| question | choice | what lost |
| --- | --- | --- |
| How to build once? | One `go test -exec`, whose program moves each binary aside. It vets as the README's command does. | `go test -c` refuses two packages of one name, and a call for each package compiles what they share many times. |
| How many at once? | Jobs that race a clock are booked by their mean use, on 60% of the cores. Each has at least half a core, and a test of rates four. | A fixed count is too low for a verifier's test, or too high for `e2e/operate`. |
| What if the table is wrong? | A job also waits while the measured load leaves no room. The cores shrink by the share that the host withholds. Load from outside can halve the queue, and no more. | The kernel's pressure figure counts waiting jobs of low priority, which harm nobody. |
| Who wins a burst? | Niceness: 0 for tests of rates, 2 for loaded clusters and fuzzing, 4 for the others, and 19 for what only computes. | Pinned cores would idle while a test of rates waits. |
| May a small job overtake? | No, so a wide one cannot starve. Only the jobs that compute have a line of their own. | |
| Where is the record? | In the log, which is all that is left of a run of CI. `-learn` reads it. | |

None of these was timed by itself.

## What a process for each test changes

- `e2e/jobs` linked three programs in `TestMain`, and would have done so 77 times. They now lie in `bin/test`, where the check takes 0.4 s.
- Ports were already claimed across processes, by a UDP socket each.
- A cluster's test has `GOMAXPROCS=8` and four subtests at a time, where twelve tests shared 32. Tests of rates and those that compute keep every
  core, and the race run keeps its four.
- A test that was not parallel had its process to itself, and still has.

No Go test failed without the race detector. With it, three of the validator's failed while they got a quarter of a core or less, at a load of 270. In
two, seven nodes formed no quorum in 90 s. They are unchanged.

The first table has no race rows for the three kinds of node, whose times were those of starved processes. The queue guesses them from the plain
rows: 1.7 times as long, and 4.7 times the processor. For the sequencer's two heaviest that gives 167 s of processor, against 175 and 178 measured.

## A whole run

On an idle Xeon of 32 cores, with Go's cache warm for the libraries, 1b57e61 passed in **1,579 s,** against 2,566 s for 324df42 in CI. The host withheld under 0.1%.
Its 2,047 jobs took 26,400 s of processor, so 32 cores need 825 s. Jobs that race a clock are held to 19 of them, and that is what sets the time: from
the sixth minute on, nothing that only computes was left to fill the rest. The table was then learnt from that run.
