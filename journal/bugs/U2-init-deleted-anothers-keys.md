# U2: a failed `init` deleted another's keys

Status: fixed

- **Showed:** of two `init cluster` at once, one said "Founded", and the other emptied the folder: 3 of 20 plain races.
- **Cause:** the folder was found empty long before it was written, and the clean-up took all in it for its own.
- **Fix:** `deploy.InNewFolder` locks the folder, and checks, writes and cleans up under the lock, for `init` and `devnet`. It spares a key that somebody else made there meanwhile.
- **Test:** `cli.TestASlowInitLeavesAFasterOnesKeys` and `deploy.TestAFailedFoundingRemovesOnlyItsOwnKeys`.
- **Second reading:** read the lock and the clean-up; no fault found. The race was not run again.
