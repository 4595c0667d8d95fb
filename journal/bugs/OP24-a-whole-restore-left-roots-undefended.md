# OP24: the guide's whole restore let a false root become final

Status: partly fixed

**How it showed.** Found by a tester of the operator's tools. After the guide's restore of a chain with 2.25 million transactions, a liar won with no moves
while both verifiers were at block 628 of 1,220. It was paid half of escrow.

**Cause.** The guide emptied every verifier and started the whole ledger, so windows ran while they replayed from block 1.

**Fix.** The guide starts one ledger node, and the others only once `quayside status --replayed` has passed. Validators that have all stopped wait for every one,
so it takes starting all the others to spoil that. In any halt with no challenger at the last block, `status` says to start no more ledger nodes.
The same order now serves after a lost block that a reader holds, and when every verifier has lost its state.

That left an operator exposed who started every ledger node at once. So a node that starts with blocks and no record of its votes now keeps out of the roll call, for which the others wait.
It goes on once a challenger listed in its `node.toml` stands at the last block, or more peers vote than may lie. The guide also disables the units that it stops, so that a reboot starts none.

Images of whole disks keep the record of votes, and show only by their age. So a node that lists verifiers also holds if its last block is over 10 minutes old.
A long outage looks the same, so that hold also ends once no listed verifier has answered from another block for 10 minutes.
On real processes, once each: images of that age stood until the verifier had replayed, and with the operator gone the ledger went on by itself after 606 s.

**Fix, with [acts](../acts.md).** A node from a backup now waits for an act, and it is the era's second block that waits for a challenger. Readers show their last signed header, and one that the ledger lacks stops it until a lossy act.

**Fix, for images of any age.** A node now holds at every start, unless its peers vote. A verifier that answers from behind gets the full 10 minutes from its last progress. Absent ones are waited for as long as the ledger had stood, from 10 s to 10 minutes.
`validator.TestRecentImagesThatNoReaderHasOutlivedWaitForAChallenger` failed before. [LE9](LE9-a-restart-in-mid-rejoin-waits-for-a-challenger.md)'s test asked for no hold at all; it now asks for no mark, and that the ledger goes on unaided.

| on real processes, once each, on three busy cores | four more blocks came after |
| --- | --- |
| every node killed and started | 5 s |
| the ledger started alone | 12 s |
| the same, if absent verifiers always get 10 minutes ([the patch](OP24-always-ten-minutes.patch)) | not in 50 s, where NODE-1 allows 45 |
| fresh images, beside an emptied verifier that is cut off | not in 20 s, and 3 s after it was let through |

The longer wait would also cover a verifier that returns late within those 10 minutes. It lost because every short power cut with the operator gone would stop exits for that long, while an image is at least as old as its restore takes.

**What is left.** Images that no verifier or sequencer has outlived go on once a challenger has their last block, or the verifiers have stayed away.
`validator.TestImagesWhoseReadersNeverReturnSignNoLostBlockAgain` is expected to fail. No rule can close this: with its verifiers away, a node has the same disk and hears the same peers
as after a power cut with the operator gone, when it must go on. A challenger's heartbeat could not end the hold, since a liar can send one too.

**Why no system can tell.** Take two runs that agree until the images are made. In one the power fails then. In the other the chain goes on, and every machine is later put back. At the next start each process has the same bytes and the same clock in both,
and hears only from processes of which that is true too. So it does the same in both. It can go on in both, or treat every power cut as a restore, which voids accepted transactions and restarts every window.
Only a witness outside the images can part the runs. Any reader is one. The others, weighed on paper:

| witness | why not |
| --- | --- |
| the clock, as for [account numbers](../account-numbers.md) | It shows that time has passed, and not that blocks were made in it. Skipping after every halt would save the numbers, but neither the signatures nor the roots. |
| a counter in a TPM | A virtual one is in the image, and new machines have new ones, as they do after an honest move. |
| clients, which saw later blocks | They hold a sequencer's or a verifier's word, and no signed header, so anyone could stop the ledger by lying. |

**Failed attempt.** Holding at every start was built, and run once on real processes. It kept restored images still, with the verifier stopped or past their last block.
But after a plain power cut with the operator gone, the ledger stood, with nothing to end that, and `quayside leave` could not begin. Without it, the ledger went on.

**Failed attempt.** The guide's first text said to install any new machines beforehand. A tester of the fix showed that this started five empty ledger nodes, which founded the chain again and posted a payment that the restore discarded.
The procedure now installs them stopped (`operate.TestAWholeRestoreInstallsNewMachinesAndStartsNone`).

**Test.** `operate.TestNothingOfTheLostBlocksCountsAfterARestore` and `TestImagesOfEveryDiskBesideARunningVerifierStopTheLedgerUntilAnAct` run the guide's commands, and `validator.TestAReaderThatOutlivesARollbackStopsTheLedger` has four kinds of rollback. `health.TestAHaltedLedgerIsToWaitForAChallenger` has the other cases.
`validator.TestARestoredLedgerMakesOneBlockAfterAnActAndTheNextAfterAChallenger` shows the hold, and `validator.TestOnlyAWholeRestoreWaitsForAChallenger` its limits.
`validator.TestALedgerThatIsRestoredFromOldImagesWaitsForAChallenger` and `TestALongOutageEndsWithoutTheVerifiers` show the hold by age.

**Cost.** A restored ledger pays nothing out until the replay ends. Sequencers could accept nothing before then anyway.
Homes from earlier releases need `quayside configure` first, and `status` says so. A ledger also waits for a challenger if all its nodes restart before a new one has first voted.
After a stop of over 10 minutes, it waits for a challenger to catch up, or 10 minutes more if all are away. A listed verifier that stays at another block, with no challenger at the last, keeps it still until that one is stopped or taken off the list.

Second reading: the guide's commands restored a chain of 1.8 million transactions on real processes, with a liar waiting. The ledger stood for the 31 s of replay, and the liar was out 15 blocks later.
They also restored a backup taken in an upgrade's pause. The failed attempt above was found this way. With the new text, no payment was taken before the restore ended, whether all machines were new or only the ledger's.

Second reading, of the hold: on real processes it kept a restored ledger still while verifiers were down or past its last block, and plain power cuts did not set it off. The tester found three faults.
It never ended if the verifiers had resumed at the last block ([VE23](VE23-a-restarted-challenger-did-not-say-so.md)). A challenger with no money on the restored ledger ended it, and a false root became final while the other was away;
such a one now counts only once all that are listed are there (`validator.TestAChallengerWithNoMoneyEndsTheWaitOnlyIfNoOtherIsListed`).
And a power cut with one restored disk also sets it off, so a home from an earlier release waits then too, until `configure` has run. That is an upgrade step. The node cannot tell that case from a whole restore whose other nodes started empty.

Second reading, of that: a challenger with no money did not end the wait. The funded one did, and won. With no money on either, the ledger waited for both and went on, and `status` said that nobody defends it.

Second reading of the hold by age: real nodes under a recorded load were stopped for over 10 minutes, once in each of eight ways. These included lost disks, verifiers of b792e2f and old images. Nothing posted was lost, and the images stood until a verifier had replayed.
It found a halt, 2 runs of 2: one validator decided a block first, a verifier read it, and that validator lost its disk in the outage. The rest waited for that verifier, which was one block ahead.
Such a verifier now counts as away. With the wait cut to 8 s, the ledger then went on by itself, 2 runs of 2.
One node that was long down also holds the ledger, if the rest restart with the verifiers away. While that node catches up, `status` asks for the verifiers, but also blames a slow disk or link.

Readers that outlived the images once [spoke too late](RESTORE-1-readers-spoke-too-late.md).

Second reading of the hold at every start: five real nodes went on 5 s after a kill of every node, also beside a verifier of 80eb7e1, and after 12 s alone. A lying verifier is [LE262](LE262-a-false-height-holds-a-restarted-ledger.md).
