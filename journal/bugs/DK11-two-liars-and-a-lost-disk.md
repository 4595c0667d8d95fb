# DK11: two liars and a lost disk can fork a ledger of seven
Status: partly fixed

**How it showed.** Two validators are away with the last blocks, two have missed them, and two deny them. The seventh starts on an old or empty disk, and the five sign those heights again.

**Cause.** Two quorums of seven share three members. A lost disk is the third faulty one.

**Wrong guess.** That no rule could help, since the node sees just what it would if its disk were sound. That is untrue of an empty disk, and of one that lacks a vote of its own which a peer shows, in a reminder or in its last commit, or which is in a block that it fetches.

**Fix.** Such a disk is marked until the key next signs. Its node waits until the sound peers that it hears include an honest member of every quorum. Of seven that takes five, where four did.

At first the blocks were not looked at. A tester of recent fixes found that a copy of any age then passed, since a distant validator is never among the first five votes of a peer's last commit.
Each block also has the late votes for the one before. Proof from them may come after the guard has settled, which then starts over.

**Tests.** `validator.TestTwoLiarsAndALostDiskOfSevenDoNotSignAgainWhatTwoAbsentValidatorsHold`, `TestADiskThatLacksAVoteWhichAPeerHasWaitsAsAnEmptyOneDoes`, `TestADiskThatLacksAVoteWhichABlockHasWaitsAsAnEmptyOneDoes`.

**Cost.** With two of seven down, a third that has lost its disk waits for one of them.

**Second fix.** A copy whose later votes are in no block that it runs looks like a sound disk. It was let vote, since two silent validators could otherwise halt the ledger at any restart.
A halt is the smaller harm, so every start now waits for five sound peers, and the guard no longer asks what the disk has forgotten.
`TestTwoLiarsAndARecentCopyOfADiskOfSevenDoNotSignAgainWhatTwoAbsentValidatorsHold` forked before, and passes.

**Its cost.** Once three of seven have stopped, the ledger waits for all seven, or for an act. On seven real nodes, once, it stood when a third restarted, and went on 2 s after the two were back. [A patch](DK11-sound-disks-vote.patch) brings back the rule that lost.

**Wrong guess.** That the return of one of the two would end the wait. That one has just started too, and may be a second old copy (`TestTwoLiarsAndTwoRecentCopiesOfSevenDoNotSignAgainWhatAnAbsentValidatorHolds`).
The two tests of a disk that lacks a vote hung on that, and now bring both back.

**What remains.** A precommit that reached only liars cannot be recalled, and they then hold the only commit. That takes two liars and one disk of seven, or one liar and two disks of five.
`comet.TestALiarThatAloneHeardTwoLostDisksGetsNoSecondBlockSigned` shows the fork of five, and is expected to fail. These were weighed on paper, and not built:

| rule | why not |
| --- | --- |
| Take over a peer's lock, with its quorum of prevotes as proof | The liars can give the honest signers that quorum only after those have reported. |
| A lost disk never votes at the open height | No ledger would come back from the loss of over a third of its disks without an act, and an old copy would still vote. |
| Peers' receipts for each precommit before it leaves | It should close this, for one more exchange in every block, once all validators run it. It is the next to try. |

One liar does the same to a devnet of four. The rule was tried there, and one cut link then kept a new chain from ever starting.

Second reading: on seven real nodes with two away, an empty disk waited in both tries. But a copy that was 12 to 55 blocks old voted in five tries of seven, and in all three with 50 ms on its links.
A peer's last commit need hold only five votes, so a copy of any age can go unnoticed. No liar was run.

Second reading of the look at blocks: on seven real nodes with two away, and 60 ms on the restored node's links, a copy that was 12 to 40 blocks old waited in all three tries. So did an empty disk.
The ledger went on each time that a sixth came back. No liar was run, nor a start from a checkpoint.

Second reading of the second fix: its cost is [LE260](LE260-a-restart-beside-two-absent-validators-halts-seven.md). The two tests of a disk that lacks a vote no longer showed that it was found out, and now read its record.
