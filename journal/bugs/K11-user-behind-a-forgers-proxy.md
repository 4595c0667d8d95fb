# K11: an overloaded cluster served under 90% of its capacity, and a forger slows those on its connection

Status: partly fixed

**How it showed.** With short blocks and busy cores, `chaos --faults overload` served 75 to 90% of capacity. It failed a CI run at 89.8%.

**Cause.** Heavy senders were refused as soon as two blocks were unposted, and one of those is already being decided. So the room that a block freed had to be seen, filled, committed and uploaded within one block time.
Their allowance began at one block for each second or so, which is under the fair rate when blocks are short. SE11 also slowed the refill, by leaving each sender one node of three.

**Fix.** SE11's, and for blocks under 2 s an allowance that begins at 2 s of capacity and falls slowly at first. Heavy senders then keep nearly three blocks unposted. Refusals still lie between two blocks and four.

| Single runs on 4 shared cores | served | a modest user's longest wait |
| --- | --- | --- |
| 200 ms blocks: before; with SE11's fix alone | 83.2%; 89.8% | 1.1 s; 1.4 s |
| 400 ms, two runs at once and four busy loops: before | 83.3% | 2.4 s |
| the same, with the new allowance, twice | 98.1%, 98.9% | 4.2 s, 2.7 s |
| the same, once the leader took no fewer than 16 transactions for a burst (SQ7) | 99.7% | 1.5 s |

**Tests.** `TestHeavySendersKeepADeeperBacklogWhenBlocksAreShort` in `intake`, and the overload in `audit.TestEachPromiseCanBeFoundBroken`.

**Cost.** Under overload, with blocks under 2 s, a transaction is posted up to a block later.

**Second fix.** Behind a proxy that puts many users on one connection, one bad signature moved them all to the slow lane for 10 s. Now only requests that name its key go there, until over 8 keys have failed.
`TestAWrongKeyBehindAProxySlowsNoOtherUser` in `intake` shows it. On real processes, a user on the connection of a flood under one wrong key was served 1 time of 5 before, and 57 of 57 after.
A connection can now spoil nine batches of the new connections' lane in 10 s, as nine connections always could.

**What was left.** A forger who named over 8 keys, or the user's own, still slowed those on its connection. A connection and a claimed key are all that a node knows before it has checked a signature, and the forger chooses the key.
`TestAUserBehindTheProxyOfAForgerOfManyKeysIsServedAsOthersAre` showed it.

Second reading: on real processes, a user who shared a connection with 60 bad signatures under one key was accepted 60 times of 60, and so was that key's next good one. That load was too light to fail before the fix.
The changed tests ask as much as before, of a forger who names nine keys.

**Third fix.** [SQ5's passes](SQ5-wrong-signatures-on-new-connections.md). A request that would go to the slow lane is judged by its key's own record, if it shows that key's pass. The test now shows one.
`TestAForgerWithAPassIsBlamedOnEveryConnection` and `TestOnlyTheFirstKeysOwnPassCounts` hold the other side.

Second reading of the third fix: with a pass, the test asks more than before. Its old case, with no pass, still fails, and is kept as `TestAUserWithNoPassBehindAForgersProxyIsServedAsOthersAre`.
[SQ5](SQ5-wrong-signatures-on-new-connections.md) ends with an idea for it.
