# LI1: a repeated listing said that its name was taken

Status: fixed

- **Showed:** `market add` was killed, and run again before its transaction landed. It exited with 3, though the market was listed as asked.
- **Cause:** it planned from one catalog, and was checked against a later one.
- **Fix:** after a refusal, `asset add`, `market add` and `market import` plan again if the catalog has grown.
- **Test:** the checker's LIST-1. It meets the race only on some runs.
