# FL1: the explorer's test of overtime could have no dispute

Status: fixed

- **How it showed:** with its liars paused for 0.6 s in every 0.9 s, "in overtime a withdrawal says which dispute it waits for" failed 1 run in 3. No false root was admitted. It has not been seen to fail by itself.
- **Found by:** the developer, by reading.
- **Cause:** in the test. All three liars aimed at the window's last block, with 100 ms blocks. If they were a few blocks late, the window closed and overtime never came.
- **Fix:** ten stalling liars come in waves. The last still aims at the last block, and those before it also stall past the window. The assertions are unchanged.
- **Test:** `web/test/trouble.test.ts`. With the same pauses it passed 3 runs in 3, in one of which only nine roots were admitted.
- **Cost:** the test takes longer, since more liars stall. Nothing in the product changed.
- **Second reading:** read, and not run. The test still needs overtime to come, and asserts all that it did.
