# CL48: `leave` ended without a word of a bond that was still locked

Status: fixed

- **Found by** a tester of the clients.
- **Showed:** stopped with a bond locked, and given again from another folder, it exited with 0 and did not mention the bond.
- **Cause:** only a file in `--dir` says that a run locked it.
- **Fix:** without that file, it names each stake of the paying key, and the command that gives it back.
- **Not chosen:** releasing it. The chain does not show which program locked a stake, and it may be a challenger's.
- **Test:** `jobs.TestLeavingFromAnotherFolderNamesTheBondThatIsStillLocked`.
- **Cost:** one more read of the ledger.
- **Second reading:** in the first case it named the amount and `stake release`, as `stake show` does. From the same folder the bond came back.

## Second fix

`leave` now locks under tags from 2^31 on, which no challenger uses, and the ledger's API shows a stake's tag. So the chain does show who locked it, any run releases it, and the file is gone.
A bond that release 0.2.0 locked has an ordinary tag, and is only named. `jobs.TestLeavingFromAnotherFolderTakesItsBondBack` replaces the test above, and `TestLeavingNamesAChallengersStakeAndLeavesItLocked` holds the other side.
