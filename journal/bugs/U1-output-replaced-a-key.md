# U1: an output file replaced a private key

Status: fixed

- **Showed:** `statement --out c.key` exited with 0, and the key was gone. So did `proof get --out`, `pay --results` and `--profile`.
- **Cause:** each command compared its output only with its own inputs.
- **Fix:** package `outfile` writes or checks every file that a user names, and refuses one that holds a private key. `pay` asks before it pays.
- **Test:** `outfile.TestAKeyIsNeverReplaced`, `cli.TestAProfileDoesNotReplaceAKey`, and `jobs.TestCommandsDoWhatTheyReport`.
- **Cost:** an existing file that cannot be read is not replaced.
- **Second reading:** tried a key as the journal, and statements with hostile references. Found CM12.
