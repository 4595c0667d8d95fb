# SQ880: looking for cancels' orders halved an overloaded leader's rate
Status: fixed

**How it showed.** Commit 4bdd657 was offered a million a second on 22 Zen 4 machines, a little more than its leader could order. It served 367,440. A fifth of a million attempts a second got
no answer, and served requests waited up to 47 s. Nothing was lost or wrong. [The room for cancels](../room-for-cancels.md) had only run at 2,000 a second, where the caps are the limit and not the cores.

**Causes.**

- One spare cancel in a turn had the leader look for the order of every cancel in it, with the preview locked. That took 55 s of the 110 for which it led, or more than the rules did. A slower leader
  makes gates refuse more, so more cancels came as spare ones.
- By reading: a gate takes a key's hole for filled once it passes a spare cancel. If the leader refused that, the key's later numbers waited a second there. With a second's queue before it, their jobs ended unknown.

**Fix.** The leader looks only for cancels that need the room, and whose keys can get to their numbers in that turn. Nothing waits for a number behind a refused spare cancel.

| one run each, on those machines | served a second | attempts with no answer, of the worst load | cores withheld from the leader; the most from a sequencer |
| --- | --- | --- | --- |
| before, for 150 s, with three kills | 367,440 | 10 million | 1.1 to 1.3; 4.4 |
| both changes, for 35 s | 820,085 | 5,965 | 1.0; 1.0 |
| gates that pass no spare cancel, for 35 s | 956,804 | 0 | 0.2; 1.8 |

The first row had faults and a busier host, so it overstates the gain, and the two changes were not run apart. The second row is 14% under the third, but its leader also had 0.8 cores fewer, so what the room still costs is not known.

**The cost,** by reading. A live cancel is now refused once, and must be sent again, in two cases where it could have had room. One is when it reaches the leader before an earlier number of its key,
while nothing of that key is parked. The other is when it is not spare, and the backlog passes two blocks during its turn.

**Tests.** `leader.TestOrdersAreLookedForOnlyWhereThatCanLetACancelIn` and `TestNothingWaitsForTheNumberOfASpareCancelThatWasRefused`.
