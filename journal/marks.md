# Keys and accounts on other cores

## The problem

[Lanes](lanes.md) took the markets off the executing thread, and left it every key, balance and event. Replay was no faster than release b792e2f on any number of cores,
against targets of 1.5, 2.5 and 4 times on 8, 16 and 32. [The manual](../docs/contributors/execution.md) says what was built in their place.

All figures are for the exchange mix among 3 million accounts. "Large" is a quiet 32-core AMD EPYC virtual machine, which was Zen 3 when we looked. "Small" is an 8-core Zen 5 one.

## Why the first gain had gone

An early comparison had lanes at 1.35 to 1.55 times the release, and a later one had them level.

- **Helpers had been made to sleep.** On 16 cores of the large machine, `bench replay` gave 746, 971, 949 and 1,081 thousand a second before dbcbe4c, and 803, 720, 724 and 835 after it, in turn.
  A helper ended after a few idle microseconds. It then had to be woken, and to get a processor from signature checks that held theirs for tens of milliseconds.
  In one profile the caller spent 1.5 of its 4.4 s waiting for lanes or running them itself.
- That is a fifth, of a third. We did not find the rest, which is less than the spread between runs of one build.
- **Both comparisons were worse than the executor's own benchmark** for another reason. The generator declares 165,000 units for 64 frames, and only 98,304 may share a wave.
  So 26 frames in 64 were waves of their own, and lanes were opened and closed for every 256 operations. A real sequencer declares what was used, but heavy traffic meets the same limit.
  The executor now takes a whole stretch, and each writer notes where the waves end.

## The design

| design | built | verdict |
| --- | --- | --- |
| Markets run ahead, and one thread checks them and runs all else (up to 74c43b1) | yes | 590 to 810 ns on 2 to 5 cores, against 815 on one |
| That, with a second thread for keys | no | it takes off a quarter, and its guesses would read balances while they are written |
| The leader posts marks, and verifiers test them | as the first prototype | it changes what is posted, and does nothing for the leader |
| **Every node makes its own marks: it attempts the frames, and the shards correct what was wrong** | yes | 385 to 425 ns on 3 cores, 230 to 260 on 6, and 195 to 230 on 12, against 750 to 890 on one |

Both rows with figures are from the large machine. We had turned down shards for three reasons, and each had an answer.

- *Their rules would be written twice.* The rules run unchanged for each frame, on a host that lists what they do to accounts. Shards then call the same functions. It took eight branches, which are constant in the guest.
- *One operation in 500 uses shared counters.* Only the settling of those frames is in order, and that is a sixth of the work in two frames of five. New wallets are numbered by letting each shard stop at its first, and finishing them in order.
- *Events must be merged.* Each frame has its own, in order. They lack only the balance after each move, which is filled in as they are copied.

Markets no longer keep a list for undoing, since the wave's old cells serve. A failed operation's other moves are dropped in its shard, so one attempt corrects all of an overspender's marks.

## Each bottleneck in turn

| step | evidence | result |
| --- | --- | --- |
| First version | 845 ns on one core, 438 on 3, 244 on 8 and 170 on 12, on a busy Zen 5 | equal to one thread at its first test |
| The table of kept cells, which we had once cleared of blame | a sixth of the profile, with three writers' 128 KB tables on each core | 8 KB of tags, and a thirtieth |
| On an idle machine, 12 cores gave 390 to 510 ns and used only four | blocks of 50 ms after a pause; we think that woken threads were queued behind the caller, and did not confirm it | helpers stay through a stage, and yield to other threads: 449, 517 and 436 ns became 385, 424 and 394 on 3 cores |
| Guessing marks took 100 ns | it read each transaction from another core, twice | one pass, and only while refusals are seen |
| 12 cores were no faster than 6 | the busiest market has a quarter of the jobs, and took 140 ns of 210 | the width follows that market's share. Whole replay on 32 cores gave 2,145 thousand with 9, and 2,121 with 6 at 7% less CPU |
| Batches of 256 to 1,024 took up to twice as long on 3 cores as on one | helpers had to be woken for each | none are, under 6,144 units |
| Payments on 2 or 3 cores took twice the CPU for a gain of a quarter at most | | they stay on one core below 4 |

**A wrong turn:** we freed a writer's buffer whenever a wave used under an eighth of it, so that heavy waves could not enlarge them all. Light and heavy waves then took turns, and growing it again
was over a fifth of the time on one core. It now takes 16 light waves.

**Not built:** planning and signing in are barriers, of 50 to 80 ns together. Overlapping them with the busiest market would take a fifth off the hot skew on large machines (est.). It does nothing where processor time is the limit, which it now is.

## What it costs

**On 3 cores the executor alone is not reliably faster than lanes were.** In steady runs on the small machine, lanes took 306 to 591 ns and this design 245 to 332, with about a fifth more processor time when lanes ran well.
One core is as it was, at 580 to 700. The gain is from more cores, and from keeping its speed beside other work. We did not measure a sequencer's leader with each.

**Wrong marks cost more than wrong guesses did.** Lanes undid one market's lead, and still gained with one wrong order in 1,000. Now all is undone, and the gain is gone at that rate.
Halving the attempts after a failure keeps most of it at one in 10,000. Any user can send such orders, and so hold every node to its speed on one core. We chose this because that speed must be enough for the floor anyway.

Waste is charged in units of work. Credit is earned only for the part that was really spread: the first version also gave it for frames that all went to the office or to one shard, which would have paid for failed attempts.

**Hostile blocks gain little on 8 cores,** where their signatures fill the machine. `bench replay --attack`, one run each on the small machine, in thousands a second:

| attack | spread | on one core |
| --- | --- | --- |
| sweeps | 680 | 684 |
| cancels | 797 | 794 |
| singles | 928 | 893 |
| transfers | 961 | 872 |

## Against the targets

`bench replay --mix exchange --txs 3600000`, in thousands a second, each run in turn with the release. These builds also have that day's work on signatures and on the sharing of cores.

| cores | build | release | now | medians | target | with `--skew hot` |
| --- | --- | --- | --- | --- | --- | --- |
| 8, small | 5857a18 | 553; 571; 476 | 1,179; 1,244; 1,253 | 2.2 times | 1.5 | 1,423; 1,488; 1,532 |
| 16, large | c277453 | 668; 665; 661 | 1,835; 1,730; 1,613 | 2.6 times | 2.5 | |
| 16, large | b2ed0df | 623; 645; 686 | 1,696; 1,859; 1,901 | 2.9 times | 2.5 | |
| 32, large | c277453 | 505; 667; 553 | 1,978; 2,248; 1,982 | 3.6 times | 4 | 1,791; 1,651; 1,423 |
| 32, large | b2ed0df | 559; 619; 654 | 2,171; 2,324; 2,475 | 3.8 times | 4 | |

The runs of c277453 and their pairs were being profiled. **32 cores miss their target, and the limit is now processor time.** Execution ran for 1.0 to 1.2 s of a run's 1.6 to 1.8.
Signatures took 20 to 22 s of its 41 to 46 s of processor time, and execution 9 to 10. An operation took about 1.4 times the processor time that it did on 16 cores, so the 32 are probably the threads of 16.
The hot skew is instead held by its one market, on 3 or 4 cores.
