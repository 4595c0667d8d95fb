# SQ116: For some seconds after a quick restore, a lost payment is still called posted

Status: fixed

**Found by** a model tester, on 80eb7e1.

**How it showed.** A sequencer ran through a lossy restore that took seconds, and answered `POSTED` to a lost payment's bytes for 3.0 and
3.6 s after the ledger was back.

**Cause.** It asks whether the ledger still has its last block only once none has come for two block times. That is what OP30's fix left.

**Fix.** A ledger node answers for two block times and 4 s before it signs a restore's block. By then every sequencer that reaches the ledger
has asked, and closed. So the ledger is never back while such a one vouches for what it has lost.

**Rejected.** Asking sooner only narrows it. It would also close a sequencer that gets a block just before the other ledger nodes do. A roll
call for each `POSTED` and each mark would withhold true answers whenever the ledger is merely down.

**Tests.** `validator.TestARestoredLedgerMakesOneBlockAfterAnActAndTheNextAfterAChallenger` has the wait, and
`posted.TestAHeadIsOrphanedBeforeARestoredLedgerGoesOn` that it is long enough. They replace a test which asked that a head be doubted at once.

On real processes, the restored node used to say `CURRENT` for 5 s in which sequencers answered `POSTED`. It now says that it waits, and
the last of three sequencers and a gateway had closed 2.4 s before its block.

**Cost.** A lossy restore takes 8 s longer. A sequencer that is cut off from every ledger node still cannot know of a loss, as its guide says.

Second reading: on real processes with 300 ms blocks, a restore under a running sequencer was healthy after 6 s. The replaced test asked for a doubt at once, and the new ones ask only for one before the ledger goes on, which is what users were promised.
