# SQ101: After a skipped frame, all that its keys sent was posted with no effect

Status: fixed

**Found by** a model tester, on 80eb7e1, after [SQ100](SQ100-an-order-in-a-new-market-voided-a-frame.md).

**How it showed.** `NextSequence` was 100 ahead of the verifier's nonce until the leader restarted, and no node warned.

**Cause.** A session looked a key up in the posted state once, and counted on from there.

**Fix.** The posted state notes any of the log's frames that is skipped or has a gap. That ends the session. The next gives the log a new
id, so that no mark vouches for the tickets behind, waits until they are posted, and reads every nonce afresh. Ending the session alone is
not enough: a busy key always has a transaction in the backlog, from which the next session would learn the same wrong count.

**Cost.** After such a frame nothing is accepted for as long as the backlog takes to post, up to four blocks. Its own transactions have
been called `posted` by then, which is true of their data.

**Test.** `sequencer.TestANumberThatWasPostedWithNoEffectIsFreeAgain`.
