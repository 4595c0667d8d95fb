# U17: two payment files shared a journal

Status: fixed

- **Showed:** `retainers.2027.02` was "1 of 1 rows are paid" by January's payment, if the two had one modification time. January's results file was overwritten in any case.
- **Cause:** all after the last dot was cut from the name, and a journal knew its file only by time and rows.
- **Fix:** only `.csv` is cut, and the journal also records the file's name.
- **Test:** `jobs.TestCommandsDoWhatTheyReport`, "files named alike".
- **Cost:** a run begun by an earlier release from `march.txt` needs `--journal march.journal`.
- **Second reading:** read how journals are named and matched; no fault found. A retyped run's name paid twice: CM10.
