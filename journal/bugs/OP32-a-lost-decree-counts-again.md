# OP32: after a whole restore, a lost decree gave a stolen posting key back

Status: fixed

**How it showed.** A tester of recent fixes lost three decrees in a restore. The second had named a posting key that was later stolen. After the guide's one decree against that key,
the thief sent the second again, and stopped all posting until a further decree. 2 runs of 2. No root or money was at risk.

**Cause.** Votes sign a decree's serial, which a restore brings round again. So each new decree made the next lost one good.

**Fix.** A decree with a last block moves the serial on by a 32-bit hash of itself and its block's height. After one new decree, no lost serial comes round.
The height is there because the guide has lost decrees enacted again, and drafts of one day are equal. The carrier's signature is not, since a thief could search for one that gives a lost serial.
On real processes, the tester's case stopped the posting before the fix, and was refused after it. 1 run each.

**Second fix.** A restore is now [an act](../eras.md), which changes the id that votes sign, under any rules. The hashed serial stays, since old blocks replay by it. The rest of this entry is about the first fix.

**What was left.** Until the first new decree, the lost ones could be sent again. We thought that no rule could prevent that, since the restored state is the one in which the first of them was valid.

Under the first releases' rules, b792e2f must be able to follow, and it counts decrees in ones. Its votes sign only the chain, the serial and the order, so there is nothing else for a restore to change.
A pool could refuse decrees that its own validator has not voted for since the restore, but one faulty proposer would place them all the same.
There the guide says to enact as many decrees as were lost. That was run once, on a chain that b792e2f founded: after three new posting keys, all three lost decrees and the stolen key were refused.
A decree for the key in force is refused, so the guide now says to replace the key each time.

**Wrong guess.** This fix was first passed over, since a thief can send the earlier decrees again too. That holds only until the first new one.

**Test.** `ledger.TestOneNewDecreeVoidsThoseOfLostBlocks`. For the second fix, `TestNothingSignedInLostBlocksCountsAfterARestore` and `TestNoLostDecreeCountsAfterARestoreUnderTheFirstReleasesRules`.

**Cost.** A change of the ledger's rules, for decrees that no release has taken. Serials are no longer a count, so a decree cannot be drafted before the last has landed. `quayside decree` never did that.

Second reading: on real processes, serials agreed through eight decrees between kills and lost disks. After the guide's restore, a lost decree sent again and one new decree, five lost ones were refused.
A chain of b792e2f took decrees from both releases in a rolling upgrade and across the switch. Restored to before the switch, it refused its three lost decrees after three new keys. 1 run each.
A chain on which a build from 817c4e5 to 8393355 enacted a decree with a last block no longer opens. With 8393355, a ledger node and a new watcher exited at that block, 2 runs of 2.

Second reading, on real processes with 100 ms blocks. These held: `pay` with its journal paid two lost rows once more, and no oftener; a lost account could not be paid or given a deposit; a liar and `leave` ran across a restore, which stopped `leave` with its cause, and its next run paid out once;
a backup made in a pause; a command killed three times, and one run twice; two drafts at once; a validator that came back with its later disk; emptied verifiers and sequencers; a running watcher. ER80 to ER86 did not.
