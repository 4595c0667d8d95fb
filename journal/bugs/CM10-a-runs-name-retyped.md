# CM10: `pay` paid a file again when its run's name was typed another way

Status: fixed

- **Showed:** `pay c.csv --new March`, and then `--new march`, paid every row twice and exited with 0.
- **Cause:** the name goes into the rows' references, but only references from the file were looked up in other spellings.
- **Fix:** a name is treated like a reference. Another case or leading zeros is the same run, and `pay` asks about other punctuation. The name `pay`, which runs with no name go by, is refused.
- **Also:** `--new` stopped at a row that equalled a plain transfer, and advised putting back the reference `""`. It now pays it, as the user said.
- **Test:** `payrun.TestARunsNameTypedAnotherWayPaysNobodyAgain`.
- **Cost:** a named run looks up a few spellings for each row. As with references, other punctuation is noticed only in what the statement shows as text, which is up to 36 ASCII characters.
