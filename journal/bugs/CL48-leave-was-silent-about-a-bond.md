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
