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

**What remains.** A copy of a disk whose later votes are in no block that it runs, and with no honest peer that is up. Either it is very recent, or the node was down for the other blocks, or it skips them because its peers have pruned them.
It looks like a sound disk that was switched off, and that node must vote, or two silent validators could halt the ledger for good at any restart.
`TestTwoLiarsAndARecentCopyOfADiskOfSevenDoNotSignAgainWhatTwoAbsentValidatorsHold` is expected to fail, and must: it starts again any node that is still in doubt, which used to let a run miss the fork. Nor can waiting help if the lost votes reached only liars, who then hold the only commit.

One liar does the same to a devnet of four. The rule was tried there, and one cut link then kept a new chain from ever starting.

**What an operator can do.** While two validators are away, restore a third without its `data/consensus/`, which makes it wait.

Second reading: on seven real nodes with two away, an empty disk waited in both tries. But a copy that was 12 to 55 blocks old voted in five tries of seven, and in all three with 50 ms on its links.
A peer's last commit need hold only five votes, so a copy of any age can go unnoticed. No liar was run.

Second reading of the look at blocks: on seven real nodes with two away, and 60 ms on the restored node's links, a copy that was 12 to 40 blocks old waited in all three tries. So did an empty disk.
The ledger went on each time that a sixth came back. No liar was run, nor a start from a checkpoint.
