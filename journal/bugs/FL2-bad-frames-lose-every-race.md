# FL2: the fault `bad-frames` could post nothing

Status: fixed

- **How it showed:** `chaos.TestThePromisesHoldAmongCheats` failed with "none of 12 chunks was posted", in one of five runs on cores that were over 90% busy. Other such runs posted one to three.
- **Found by:** the developer, by repeated runs.
- **Cause:** in the fault. Each bad chunk races the sequencers' own for its number, and the fault ended after 8 s whether or not one had won. With cores to spare nearly all win.
- **Fix:** it lasts at least as long as before, and then until one is posted. After two more minutes the run fails as it did.
- **Test:** the same, unchanged. With the fault's own time cut to nothing by hand, it still posted a chunk and passed.
- **Cost:** none in the product.
- **Second reading:** the test is as strict as before. Its seed, load and assertions are unchanged, the fault is never shorter, and a run that posts no bad chunk still fails.
  It passed in one run of one, on cores shared with two other clusters.
