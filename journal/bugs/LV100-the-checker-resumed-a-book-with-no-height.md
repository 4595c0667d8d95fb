# LV100: The checker resumed a book with no height

Status: fixed

- **Found by** a model tester, on 80eb7e1, in the scenario `outages` with seed 903099456.
- **Showed:** READ-8 failed on sound nodes. The reader had block 57 from one verifier, and moved to another, which sent the right book of block 56. Six orders had ended between the two, with no transaction.
- **Cause:** the checker resumed `WatchBook` and `WatchOrders` without `height`, which the API asks for, and yet judged the book at the highest block that it had seen.
- **Fix:** it sends that height, as the three clients do. The judge is unchanged. Releases that lack the field pass over it.
- **Test:** `promises.TestAReaderResumesACopyAtTheHighestBlockThatItHasSeen`.
