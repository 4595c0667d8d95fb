# CL51: a forced cancel kept its key locked, so the next cancel was late

Status: partly fixed

- **Found by** a tester of CL44's fix.
- **Showed:** with no fault and 2 s blocks, four `order cancel --force` used one key file. Two orders left the book, after 4 and 69 s, and the other commands gave up. A plain `cancel-all` took 69 s.
- **Cause:** the fix of [CL44](CL44-an-order-landed-behind-a-forced-cancel.md) held the key file through its long wait.
- **Fix:** the command frees the key once its cancel is in the inbox. The four orders now leave after 4, 6, 8 and 10 s, and the plain `cancel-all` takes 4 s. Before CL44's fix that was 4, 8, 12 and 16 s, and 6 s.
- **Test:** `jobs.TestAForcedCancelFreesItsKeyWhileItWaits`.
- **Cost:** a repeated cancel can also take an order that the same key file placed during the wait. It can race another command for a number, and the loser signs again.
- **Second reading:** in the first case the four orders left after 6, 8, 10 and 11 s, and the plain `cancel-all` took 2 s.
  Four forced cancels of one key file, each with an order landing behind it, left none in 5 of 5 tries, with the sequencers up or down. In two of them the key also forced transfers, and all 20 were paid once.
  A lost race costs a fee: one cancel paid four, and one transfer three. With the sequencers down it also costs 30 blocks: one cancel took 129, which at 2 s would pass the default `--timeout`.
  The test fails without the fix.

**What is left.** The default `--timeout` of a forced cancel is 4 minutes, or 120 blocks. `cli.TestAForcedCancelThatLosesARaceHasTimeToEndByDefault` compares it with those 129, stages nothing, and is expected to fail. No fix was tried.
