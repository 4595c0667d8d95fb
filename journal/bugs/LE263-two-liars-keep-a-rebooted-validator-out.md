# LE263: two liars can keep a rebooted validator out, and then censor

Status: fixed

**How it showed.** In a second reading of [LE260](LE260-a-restart-beside-two-absent-validators-halts-seven.md)'s rule for reboots, which had the same fault with no reboot. On seven real nodes, one rebooted
and two refused its links. It followed the blocks that the six made, and did not vote.

**Cause.** A node with no mark waits for five sound peers ([DK11](DK11-two-liars-and-a-lost-disk.md)). That entry counted the cost as a halt. But the two liars need not halt anything. With four honest voters they are in every quorum,
so they can vote down each honest proposal, and pass their own. That breaks A2, so an honest challenger's clock can run out. This last step is by reading, and no censor was run.
Two that restart at once beside two such liars waited in the same way.

**Fix: a fresh block.** A node also votes above any decided block that it can show was made after its start. Each block holds a quorum's votes for the one before, and those are the proof.

1. A peer that is in no doubt, and reports block t on a new link, has signed nothing above t + 2. If it is honest, any higher vote of its is newer than the node's start.
2. So a block that holds such votes of three peers of seven, or in general of one more than may lie, was put together after the start.
3. If that block is decided, no other was at its height. A key signs above a height only once it has seen that decided, so this one never has.

Liars cannot prevent it. Any five votes have three honest ones, so they must let the node in or halt the ledger, which stops the game's clocks too. It signs from block t + 5, where a node that hears five signs from t + 3.
No message, file or rule changes, so peers of earlier releases serve as well.

**What it assumes.** For safety: at most two of seven lie, no fork has happened already, and an honest peer that claims to be in no doubt is right. The wait for five sound peers assumes the same.
For progress: the honest voters' reports reach the node. Liars can leave an honest vote out of each block, so one cut link between honest nodes may keep it out until that heals.

Step 1 had a gap. A node that had kept its record and its mark, and lost its blocks, could end its doubt far below its last vote. It now stays in doubt until it is within two blocks of that.

A second reading found another. A report read the height before the doubt, so a peer on an old disk that stalled between the two, and caught up meanwhile, called its old height certain.
It now reads the doubt first (`TestAReportInNoDoubtHasNoHeightFromBeforeTheDoubtEnded`). That reading found nothing in leaps, eras or late reports. A disk that was copied
between signing an act and its first vote is vouched for wrongly, and so counts as a faulty validator, as it did before.

| weighed on paper | why not |
| --- | --- |
| Vote once the ledger has moved without this key | The liars can show the blocks that an old disk has forgotten one by one, and have the peers that lack them sign those again. They cannot put those new votes inside an old block, which is the difference that the fix uses. |
| Vote once a block holds a fresh number of this node's | The liars refuse that block. |
| Vote above a block that is dated after the start | It led to the fix. A date is the median of those same votes' clocks, and may be a minute ahead, or any amount with two wrong clocks ([PR3](PR3-wrong-clocks-halt-the-ledger.md)). So an old block could pass for new, safety would rest on clocks, and the wait would be over a minute. Two liars and one slow clock could also hold the dates back. |
| Hear the two through the other peers | The liars need not answer. |
| The other four stop while a peer is kept out | It turns the censorship into a halt, but one liar that claims to be kept out could halt the ledger. |
| A farewell that peers keep, at a clean stop | It would cover only planned reboots. |
| Drop the wait for five sound peers, and keep only the fresh block | A ledger that needs the node's vote makes no block. So that wait stays, and LE260 with it. |

**Tests.** `validator.TestThoseThatHaveRebootedVoteAgainThoughTwoOthersShunThem` runs seven real nodes, with one reboot, and with two on empty disks. Its first case was expected to fail before.
In `comet.TestForgottenBlocksThatLiarsShowOneByOneLetNoKeySign` a real engine has four scripted peers. It fails if the votes that decide a block are counted in place of those inside it.
`TestABlockIsFreshOnlyByAnHonestVoteAndLiarsCannotPreventIt` tries every quorum and every state of its members, for 1 to 7 validators. It checks step 2 and the claim of progress. Steps 1 and 3 are by reading, since there is no model of consensus.
