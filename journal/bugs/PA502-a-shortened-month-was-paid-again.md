# PA502: a row was paid again once a spreadsheet had shortened its month

Status: fixed

- **Found by** a model tester, on real processes, with cells that it typed as a spreadsheet would save them.
- **Showed:** a copy of a paid file, with `Mar-27` for `March-27`, was paid in full with no doubt. Nor did `10:30:00` for `10:30` raise one.
- **Cause:** forms of the reference's own shape were left out, and a long and a short name have the same. No time but midnight was known.
- **Fix:** a form that only renames the month is kept, and a time is tried in three forms with each of its date's.
- **Test:** `payrun.TestAShortenedMonthOrARewrittenTimeIsADoubt`.

Second reading: on real processes, `Oct-27` met `October 2027`, and `3/1/2027 9:30` met `2027-03-01 09:30:00`.
