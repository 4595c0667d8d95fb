# U20: a statement's file held another's rows

Status: fixed

- **Showed:** of two `statement --out s.csv` at once, the one that exited with 0 left the other account's rows in the file.
- **Cause:** both wrote `s.csv.tmp`.
- **Fix:** `outfile` gives each writer a temporary file of its own, and refuses to replace a file that another has written meanwhile.
- **Test:** `outfile.TestOfTwoWritersAtOnceOneIsRefused`.
- **Cost:** a killed command leaves a hidden `.quayside-*.tmp`.
- **Second reading:** read against its cause; no fault found.
