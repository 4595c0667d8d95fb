# LV101: A feed of blocks copied every book

Status: fixed

- **Found by** a model tester, on 80eb7e1, in three ways.
- **Showed:** 32 feeds on 600,000 levels took 2.5 GB of a verifier, uncharged. On 4 million levels, a client that kept opening feeds made others' reads take 6 s, and a restarted relay never rejoined, since the feed was silent for over 3 s.
- **Cause:** each feed copied all the books while it held the state's lock, and made all its messages before it sent the first.
- **Fix:** there is no copy. A snapshot is read in pages of 30,000 levels, each in a turn and from whichever state is the head by then, and each is sent at once. History says what a level that has changed since had at the snapshot's block. What a feed keeps is charged to its client.
- **Not built:** one copy for all feeds. It would still hold the lock for a whole copy, and slow readers could each keep another old one alive.
- **Cost:** a snapshot also reads the history of the blocks that pass meanwhile.
- **Test:** `verifier.TestASnapshotIsOfOneBlockThoughReplayGoesOnBetweenItsPages`.
