# CM1: `pay --rest` paid rows again

Status: fixed

- **Showed:** a file was paid with `--new March`, and run again without it. `pay` asked, and `--rest`, "this is the earlier run", paid every row a second time. So it did for a file that had lost its column of references.
- **Cause:** `--rest` switched off every comparison with the journal and the statement, and such rows go under references that are unused.
- **Fix:** under `--rest`, a row with no reference is still refused if it equals a payment that the journal or the recent statement has under another name.
- **Test:** `jobs.TestCommandsDoWhatTheyReport`, "rows that lost their references".
- **Also, by reading:** a run could exit with 0 and rows `not sent`, if another machine had paid the row that stopped it. Now only a file that is wholly paid gives 0. No test forces that race.
- **Second reading:** added a row to a paid file, and followed each message. Found CM11.
