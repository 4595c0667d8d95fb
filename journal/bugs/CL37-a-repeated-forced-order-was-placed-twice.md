# CL37: a forced order that was repeated was placed twice

Status: fixed

- **Found by** a tester of the clients, by reading.
- **Showed:** `order place --force` was interrupted and given again while the first still waited in the inbox. Both came to rest, though the manual says that the second waits for the first.
- **Cause:** each command draws a random number for its order, so the two were never equal.
- **Fix:** with no `--id`, a forced order takes the number of a waiting one that equals it in all else.
- **Test:** `jobs.TestAForcedOrderThatIsRepeatedWaitsForTheFirst`.
- **Cost:** one more read of the inbox. Two equal orders that are meant to wait there together need `--id`.

Second reading: with the sequencers down, repeated forced orders rested once, 4 times of 4. Another size or another `--id` made a second order.
