# VE30: after a long outage, moves waited for all of its replay

Status: fixed

**How it showed.** By reading. Over 4,096 blocks behind, the first stage waits once 512 MiB of frames are queued. The scout went only when 3,584 blocks were queued, or their checkpoints filled the room. So with over 150 KB in a block it never went, and replaying the outage came out of the allowance. Its test had one withdrawal in each batch.

**Fix.** The scout also goes before the first stage waits for room for frames. The ledger is then fetched twice.

**Tests.** `verifier.TestMovesDoNotWaitForTheReplayOfAnOutage/of_many_bytes`, with a queue of 16 KiB. It takes 6 s, and before the fix had not ended after 200. No run on real processes has filled the real queue.
