# LE1: a validator that lost its disk forgot its lock, and the ledger forked
Status: fixed

Found by a developer, by reading.

**How it showed.** Of five, a liar kept the commit of its own block to itself. Two of its signers lost their disks in turn, heard every validator, and helped to sign another block in the next round. Two liars and one lost disk of seven are the same count.
The manual counted such a node as faulty, so this was past its stated bound, but lost disks should cost a wait and never a fork.

**Cause.** The lock was only in the consensus log. Peers reminded a node of its last vote, which kept it from signing one step twice, and from nothing else.

**Fix.** The signer keeps its last precommit for a block, and peers remind it of that one too. It prevotes for that block, even without having it, until a quorum has prevoted otherwise in a later round.

**Tests.** `comet.TestALiarAndTwoLostDisksSignNoSecondBlockAtTheOpenHeight`, `TestARememberedLockOutlastsLaterVotesAndARestart`, `TestOnlyALaterQuorumForSomethingElseReleasesALock`.

**Cost.** Reports have one more field and the signer's file two, which earlier releases ignore. If nobody else holds the block, and the node's vote is needed, the ledger may wait for a validator that is away. If nobody holds it at all, the ledger halts ([LE6](LE6-a-block-that-every-holder-has-lost.md)).

**Not taken.** Prevoting for no block: a quorum of those unlocks the others. Taking over the locks that peers claim: a liar could then halt the ledger at a plain restart.

**What remains.** A precommit that reached no honest validator that is up cannot be recalled. That is part of [DK11](DK11-two-liars-and-a-lost-disk.md).

Second reading: real nodes, five and seven, alone and beside release b792e2f, went through 201 kills, lost disks, old disks and lost logs with no fork or halt. No liar was run.
But when four of five lost their disks in the middle of a vote, and the survivor had three precommits and not the block, the ledger halted for good with all five up, in two runs of two.
The build before this fix went on. A restart did not help; removing `data/consensus/` on every node did.
