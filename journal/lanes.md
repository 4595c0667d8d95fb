# Markets on other cores

## The problem

With edition 1's books and waves, one thread still took 1.3 µs an operation in a verifier on separate machines. A million a second needs well under 1.
The rules must stay written once, and every node must get the result of running them in order. This design was later [replaced](marks.md); its code is in 74c43b1.

All figures are for 3 million accounts. Unless said otherwise they are from an 8-core Zen 5 virtual machine on a shared host. Its speed for one binary moved between
580 and 1,080 ns within an hour, so variants were run in turn within one process, and only ratios mean much.

## Who knows which orders are funded

A market needs one fact from the accounts before it can run an order. These were the ways to get it.

| design | built | verdict |
| --- | --- | --- |
| The leader marks the orders that fail, outside the frames. Markets trust the marks, and eight shards of accounts test them | as a prototype with no rights, room, work, withdrawals or keys: 56 ns against 293 | not chosen |
| The same, with marks guessed before each wave, and the wave redone on one thread if one is wrong | no | one order in 16,000 would cost a whole wave twice |
| **Markets run a little ahead on guesses. One thread runs everything else by the real rules, and checks** | yes | chosen |

Marks change what is posted, and the leader has nobody to give it marks. Shards have a worse problem. One operation in 500 of the exchange mix is a withdrawal, a new account or a
payment with a reference, and each uses counters that all accounts share. As barriers they would stop every core that often. Making them parallel would write their rules a second time.
Shards would also have to merge their events back into order.

The chosen design has no barriers and no merge, and three hooks in the rules. Its price is known: the thread that runs the accounts keeps about 60% of the work, so the gain stops near 2.
A lane depends only on its own guesses, so a wrong one undoes that lane's lead and nothing else.

## Each bottleneck in turn

| step | evidence | result |
| --- | --- | --- |
| First version | 817 ns on one core; 618, 508, 383 and 444 on 2 to 5 | equal to one thread at its first test |
| The caller waited on lines that the lanes had written, and copied each key out and back | its profile | prefetch results and jobs, edit keys in place, pause when spinning: 580 on one core, 340 on three |
| Keys had left the TLB between dealing and running | `signIn` missed the cache on cells fetched just before | fetch them again 8 transactions ahead: 493 to 454, and 501 to 493; within noise, and kept |
| In a real verifier the caller ran a third of the markets itself | 0.17 of its 1.05 µs, with helpers absent | we kept helpers spinning through each wave, and gave them 4 cores of 8 |
| **That was a wrong turn** | at a million the verifier was then short of CPU. Helpers took 2.4 µs an operation, as much as all signatures | 3 cores, and helpers that end when idle. Frames are dealt in bursts, 1,000 to 3,000 operations ahead, which covers a thread's waking |
| Cutting a wave, and growing the recorder | 0.10 and 0.13 µs of that thread | helpers share the cut; a recorder is replaced and not copied |
| The sequencer recorded waves only to discard them | 170 of its 830 ns | an executor that records none |

Sleeping is probably a trade. Spinning helpers gave `bench replay` 878,000 to 1,135,000 a second on 8 cores, at 5.5 to 6.9 µs of CPU. Sleeping ones gave 754,000 to 1,260,000, at 4.2 to 6.2.
The release, in turn with each, gave about 665,000 and 624,000, so the medians are 1.5 and 1.35 times it.
We chose CPU, because a real verifier also keeps history and was short of it.

### Tried, for nothing

In one process, on 4 cores, against 363 ns:

| variant | ns |
| --- | --- |
| 3 cores | 344 |
| a writer's table of kept cells with 4,096 entries, or 1,024, in place of 16,384 | 382; 357 |
| prefetching the wave's buffer for writing | 363 |
| the same for the recorder | 345 |
| twice the lead | 361 |

The profile had blamed that table for 0.1 µs. Its load was probably only the place where earlier misses came due.

We also let execution reserve its cores against every parallel loop in the process ([the patch](lanes/reserved-cores.patch)). `bench replay` gave 685,000 and 775,000 with it, and 840,000 between those
without. Replay's own sharing of cores covers the same loops, so the patch was dropped.

## Wrong guesses

An operator can make any guess wrong, and a sweep that pays 4 units can make a lane do 4,000. So each undoing is charged to a credit, which grows by an eighth of the declared work.
When it runs out the lanes close in the middle of the frame. Checking only between frames would let one frame waste 2,000 sweeps. The charge counts what the caller lost: the undoing, and the batches that it waited for.

We first guessed from the balance alone. That is wrong for a dealer who cancels an order and at once places another with the same money, which is ordinary. So a cancel or a payment that is still to run now counts as funds.

Lanes therefore do nothing for the hostile floor. That must be sized on one thread.

## Against the targets

`bench replay --mix exchange --txs 3600000`, in thousands a second, each run in turn with release b792e2f. The new code also surveys as it goes. The 16 and 32 cores are a 32-core virtual machine
on a shared host, with helpers that still spun.

| cores | release | now | medians | target |
| --- | --- | --- | --- | --- |
| 8 | 772; 561; 624 | 1,260; 843; 754 | 1.35 times | 1.5 |
| 16 | 565; 589; 757 | 750; 884; 1,121 | 1.5 times | 2.5 |
| 32 | 615; 525; 700 | 765; 956; 998 | 1.55 times | 4 |

All three are missed. **The limit is the caller.** On 32 cores it was busy for 80% of the run, at 740 to 970 ns an operation, and about 20 cores were idle. That is twice its time alone on the 8-core machine.
That host was slow for everything: signatures took 7 µs of CPU there, and 1.7 to 2.3 on the small machine. A quarter of the caller's time is dealing, which is mostly its wait for keys and accounts to arrive from memory.

The gain did not hold up. On the release's last commits, the same comparison had the new code level on 16 and 32 cores, and 18% slower on 8, with a fifth more processor time.
Helpers slept in those runs and spun in the 16- and 32-core ones above, which was [most of it](marks.md#why-the-first-gain-had-gone).

What was left to try was a lane for keys, which would take about a quarter off the caller, and then shards of accounts with the shared counters kept apart.
