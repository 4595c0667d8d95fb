# SE20: a follower's provisional feed skipped a transaction, with no reset

Status: fixed

**How it showed.** Found by a tester of the core. A follower was cut from the ledger while a key was added and then used. Its feed showed tickets 1 and 3, against POST-7, in 5 of 8 tries.

**Cause.** A follower that is behind runs up to 64 frames as one block. A key that is made in it cannot sign in it, so the rules skipped the later frame, which then had no results. The feed went on with the next.

**Fix.** The feed takes only the next ticket. After any other it shows nothing until the preview is rebuilt, which happens once the node has a later block than the preview began from.
Rebuilding at once, as the tester suggested, would repeat without end while the node has no later block.

**Test.** `preview.TestTheFeedShowsNothingPastASkippedFrameUntilItIsRebuilt`. The tester's case then had no gap in 8 tries, two of them with a reset.

**Cost.** In that case the follower's feed waits for its next block.

**Second reading.** The tester's case had no gap in 8 tries, five of them with a reset. Three sequencers' feeds had none in 33,000 transactions and 98 rebuilds, while they were restarted, wiped, restored and cut off.
