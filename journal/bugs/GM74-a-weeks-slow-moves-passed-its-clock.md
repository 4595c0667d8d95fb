# GM74: a week's slow moves passed its clock
Status: partly fixed

**How it showed.** By scaling [the measured rates](../../docs/operators/sizing.md#its-clock). With the largest state, a hostile operator and 2,047 duels, the stated 8 cores needed 5.5 hours of a 2-hour clock in every round.

**Cause.** The design took its figure from a short window, where duels share 20 batches. In a week each can have its own, so the probe crosses every journal and hashes the whole state at each stop.
The side that splits second also asked for a stretch's roots and then for a witness, and the probe had left in between. So that move took two sweeps.

**Fix.** The probe stays for the second request. A long window states 16 cores and a disk of 2 GB/s, and `init` and the drafts of decrees refuse terms that would not fit. [The options](../long-window.md#the-clock) has the rest.

**Tests.** `trace.TestMovesThatNeedRootsAndThenAWitnessShareOneSweep`, `challenger.TestAWeeksDefaultTermsFitItsClock`, `cli.TestInitRefusesALongWindowWhoseMovesWouldNotFitItsClock`.

**The limit.** The side that splits first still needs two sweeps: see [A8](../../docs/watchers/protocol.md#what-it-assumes). A challenger checks its cores, but not its disk's speed.

That is an open bug, and `challenger.TestTheSideThatSplitsFirstHasTimeForBothOfItsSweeps` is expected to fail. It compares estimates, and plays nothing. A verifier that draws on its allowance so is also not [unheard](GM200-a-crowd-outlasts-a-long-window.md), and must stay.
Not tried: a first splitter that keeps its witnesses from the first sweep.
