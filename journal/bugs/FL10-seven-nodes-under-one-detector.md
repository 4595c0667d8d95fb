# FL10: seven nodes with large blocks overwhelmed one race detector

Status: fixed

- **How it showed:** under the detector, `validator.TestSevenValidatorsCarryLargeBlocks` took 92 to 135 s alone on 2 to 5 cores, where it takes 9 s without. Each of its waits has 90 s. Beside other tests it failed 5 runs of 6.
- **Found by:** a developer, by repeated runs.
- **Cause:** in the test. All seven nodes ran in its process, and 72% of the processor's time went to the detector's checks of ranges of memory. Blocks took up to seven rounds, and shrank to one chunk.
- **Fix:** each node is a process, with a detector of its own. The load, the block time, the limits and the assertions are unchanged. The test also fails if a node has logged a race, or does not run to the end and then stop cleanly.
- **Test:** the same. Under the detector it took 26 s alone on 9 cores, and blocks of 9 or 18 chunks passed in round 0. Beside about ten other clusters it took up to 92 s, and its longest wait 52 s.
  With the lock around the pool taken out by hand, it reported the race.
- **Cost:** none in the product.
- **Second reading:** the old test was wrong, since it timed the detector. The first fix was weaker in one way: it killed its nodes, so it missed a bad stop.
  Each is now asked to stop, and must exit with 0. A panic that was put into the stop fails it.
- **Third reading,** by a developer who wrote neither version: as strict as the test that it first replaced, with the same load, limits and assertions. A node's race, error or bad stop each fail it.
  It still needs processors under the detector. With about one core, it ran out of its 90 s in 2 runs of 2. In the one that was watched, blocks kept coming, every 5 to 8 s and with one chunk each.
  Counting blocks and not seconds would be a looser limit, so it is unchanged.
