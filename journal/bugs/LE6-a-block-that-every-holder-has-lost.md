# LE6: the ledger halts if every holder of a signed block loses its disk
Status: partly fixed, by an act. Unaided, the ledger waits.

**How it showed.** A tester of recent fixes had three of five validators precommit a block, and a fourth prevote for it. All four lost their disks. The fifth had seen the precommits, and not the block.
With all five up and honest, no block came in 150 s, and `status` blamed a slow disk or link.

**Cause.** Since [LE1's fix](LE1-a-lost-disk-forgot-its-lock.md), the three are reminded of their lock, and prevote for a block that nobody has. The other two are no quorum.

**Why no rule can mend it.** Let the fourth precommit too, heard by one of the three alone. That one decides the block and serves it, and a sequencer reports it as posted. Then the four lose their disks.
Every validator now has just what it had in the first case, and nobody has lied. A rule that goes on in the first signs a second block for that height in the other. Only the readers know which it is.

**Fix.** `quayside status` names the cause and the command. One of the lost disks brings the block back. Otherwise [a lossy act](../acts.md) gives it up, in a new era where no lock holds, and a reader that has the block rebuilds.
Before acts, the way out was to rename `consensus/` on every node once no reader had the block. One that hid it could later show two blocks for one height.

**Tests.** `comet.TestValidatorsSayThatTheyAwaitALostBlockAndOneDiskBringsItBack`, `TestTheNextEraGoesOnAfterABlockThatEveryHolderHasLost`, and on real processes `operate.TestALedgerThatHasLostADecidedBlockGoesOnAfterAnAct`.

**Not taken.** Dropping the lock after some rounds, or once every validator says that it lacks the block. Both fork in the second case. Undoing LE1 brings back a fork that takes fewer faults than this halt.

Second reading: five real nodes halted in both tries, and `status` named the right three. With one of their disks back, the same block was decided 31 s later. With `consensus/` renamed on all, another came in 1 s. No reader was run.
The argument holds for its case, but not for every such halt. In the engine's test cluster, a liar showed its prevote to one validator, which precommitted and lost its disk. While the liar kept silent no block came in 11 rounds; with that disk kept, one did.
The other three had precommitted to no block, so nobody could hold a commit. `comet.TestALiarAndOneLostDiskHaltNothing` stages that, and is expected to fail.

**Failed attempt.** A rule could release a lock once 3 of 5, or 5 of 7, have precommitted otherwise in its round and in each before. That proves that there is no commit only if no more validators precommit twice in a round than may lie.
But an honest one does so too, if it loses its disk and its first precommit reached only a liar. The developer found this case of five, by reading:

1. A, X and Y precommit the liar's block, and only the liar hears A. With its own precommit it has a commit. N lacks the block, and precommits to none.
2. A and X lose their disks. X is reminded of its lock. A is not, and precommits to no block in the same round. So does the liar.
3. That makes three, so the rule releases X. Then N, A, X and the liar sign a second block.

The rule was put in a copy of the engine, and that case run in its test cluster, with the test signing A's hidden precommit. A second block was decided in 4 runs of 11, and without the rule in none of 11.
The cluster tests of LE1 and of this bug did not notice the rule. So it is unsound: it trades a halt at one liar and one lost disk for a fork at one liar and two.
X cannot tell the two apart, since a vote does not say that its signer has lost a disk.
