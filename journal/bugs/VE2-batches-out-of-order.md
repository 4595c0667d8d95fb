# VE2: a refilled history listed batches out of order

Status: fixed

Found by a developer, in a fresh reading of the verifier.

- **Showed:** after a refill of several gaps within one window, `ListBatches` gave batch 11 in the place of batch 3. A slow disk leaves such gaps. Whoever pages by the last number would skip or repeat batches.
- **Cause:** at a gap's end the refill stores the stories of all batches sealed so far that history lacks, also those decided in a later gap. Lists followed the order of storing.
- **Fix:** lists are sorted by number.
- **Test:** `verifier.TestBatchesAreListedInOrderAfterManyGaps`.
- **Cost:** none. The latest disputed batches are still chosen by the order of storing, so the oldest on a full page can be a neighbour of the right one.

Second reading: on a devnet with 51 batches, two of a verifier's five history files were removed. After the refill, 99 lists with different starts and limits were the same as another verifier's.
The fix was not undone, so the run may not have met the bad order.
