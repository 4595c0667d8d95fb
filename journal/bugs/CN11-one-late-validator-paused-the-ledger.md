# CN11: one late validator paused the ledger for 20 s
Status: partly fixed

**How it showed.** One honest validator of five lacked a chunk, and could reach no peer's client port. At its turn no block came for 20.2 s, and NODE-2 allows 8. A hung disk would do the same.
Killing a validator, or freezing it for 1.5 to 9 s, never put more than 2.8 s between blocks in 16 tries.

**Cause.** [The fix for D17](D17-late-validators-lost-turns.md) waits for any validator that is behind and still reports.

**Fix.** A node that has lacked a block for three block times, and has had no bytes of data for half of that, reports that it is stuck, and counts as away. Two peers that stall cost it under one block time of silence, so they cannot bring that about.
The same case, at each of the five places in the order of turns, now pauses for 6.6 s at most.

**Tests.** `TestPeersThatStallCannotMakeAValidatorSeemStuck`, `TestAValidatorThatIsStuckIsWaitedForOnlyThreeBlockTimes`, `TestAValidatorSaysThatItIsStuckOnlyWhileNoDataComes`, `ledgerclient.TestHalfAChunkCountsAsDataAndARefusalDoesNot`.

**Cost.** Reports have one more field, which earlier releases ignore. A machine that needs over 6 s to run a block loses its turn.

**Second fix.** A liar can pose as late, and an honest validator on a thin link is late. But a lost turn harms only a dispute's transaction that waits, and A5 and A6 put that in every validator's pool. So each node waits long only while its own pool has a move, a throttle, a crowd of backings, or a backing for a window that is past a quarter of its early part. Otherwise round 0 ends two block times after it was due, which makes a gap of 6 s.
The backings that every batch gets must not count, or one turn in five would still take 20 s. Such a backing becomes urgent in block 19 of its window at the latest, and has until block 73.
`comet.TestAValidatorThatPosesAsLatePausesTheLedgerForUnderEightSeconds` failed before. See also `TestALateProposerIsWaitedForOnlyUntilNothingIsUrgent` and `game.TestOnlyWhatCanBeTooLateIsUrgent`.

On five real nodes with one validator's syncs 0.9 s late, side by side for 2 minutes, the longest gap was 9.8 s before and 6.6 s after. That validator now stays in step for longer, so there were four such gaps for one.

**Its cost.** Outside disputes, a validator that needs over 6 s for a block's chunks loses its turn.

**What remains.** While something is urgent, either can still hold up the block of its own turn for 20 s: `TestAValidatorThatPosesAsLateInADisputePausesTheLedgerForUnderEightSeconds` is expected to fail. A faulty validator that has a bond can send a throttle to that end.
The others cannot tell the two apart. A wait that fits in 8 s would give an honest validator's turn to a censor sooner, and that can cost money where a pause cannot.

**A slow disk does it too.** A model tester slowed one of five validators' writes to between 0.6 and 2 s, with blocks of 2 s. One that needs under 6 s for each block is not stuck, so it is waited for. Six of seven tries had pauses of 9 to 14 s; at 0.3 and 0.5 s none passed 8 s.
A pause of over 10 s is an outage to the sequencers, so a hold follows: 10 to 22 orders, of one a second, answered `reopening`, and nothing traded for up to 16 s.
A hold lasts five blocks, which is one turn of five validators. So by the code, one that is over 10 s late at every turn stops all trade for as long as that lasts. The tester could not keep an honest one that late.

**Third fix.** The hold was at first kept, since nobody's cancel is posted in such a pause. But a cancel that is *accepted* is already ahead of every later taker, so the fault was to refuse.
The validators' wait and the sequencers' limit now follow from `era.Straggle`, and the leader stays open for 24 s. That time counts towards no hold. After it, the leader still accepts cancels while its backlog has room.
The 10 s stay for every other outage: raising them all would have widened PR5. A hold still follows if the backlog fills, or if no request comes for 10 s, since the leader cannot tell that from a pause of its own process.
`sequencer.TestNothingIsRefusedWhileTheLedgerMayBeWaitingForAValidator` and `TestCancelsAreAcceptedWhileTheLedgerStandsStill` failed before. `leader.TestALawfulWaitOfTheLedgersIsNoOutageIfTheLeaderStayedOpen` has the hold.

**Not taken.** A wait in proportion to the bytes that the validator lacks. Peers that stall add 1.5 s to each block, however small, so it would still pass 8 s.

**Tried: a shorter wait.** With `straggle` at 1.5 block times in place of 8, the test's pause fell from 20 s to 7 s, which keeps NODE-2. But round 0 then lasts 5 s at most, where it lasts 18.
[A full block of 20 MiB took](K8-thin-links.md) 4.3 to 4.8 s to fetch at 84 Mbit/s, and 11 to 15 s at 40. So a proposer on the first link would have no slack, and one on the second would lose its turn to whoever fills the block before.
The link that an honest validator needs would be up to 3.6 times as fast, by the ratio of the waits. That trades a pause for a risk to a challenger's clock, so it was not kept.

Second reading: looked for ways to make an honest validator silent for 3 s: stalls in each order, a hidden commit, a block that is itself missing. One held, and is fixed with a test: a peer that hangs while the honest ones are busy ([DP4](DP4-one-peer-that-hung-outlasted-a-refusal.md)).

Second reading: by reading, a censor gains at most the 18 blocks in which a backing is not urgent, of the 73 that it has. A thin link fares a little worse: see [K8](K8-thin-links.md). No censor was staged. Five real nodes, two of them of 80eb7e1, went on with each killed and paused in turn.
