# PA769: a file that an earlier release had paid was refused for a sum

Status: fixed

- **Found by** the tests of released homes. [PA720](PA720-a-groups-total-was-paid-in-other-layouts.md)'s fix caused it.
- **Showed:** rows of 1 and 2 cents with references, and 3 with none, had been paid by an earlier release. `pay` took the third for a total, and would not confirm or finish the run. Its advice, to give the row a reference, invited a second payment.
- **Cause:** the check ran when the file was read, before its journal was.
- **Fix:** it runs once the journal is open, and passes a row that it has sent.
- **Not taken:** dropping the check for rows with no word such as Total. A total would then be paid.
- **Cost:** with no journal such a file is still refused until the row is moved. A total that an earlier release paid is not refused if it comes again with the same amount and reference.
- **Tests:** `payrun.TestARowThatWasSentIsNotRefusedAsATotal`. The two of `e2e/released` for editions 1 and 2 failed before.

Second reading, on real processes: new totals were still refused. But the first fix compared only the money, so a total that equalled a paid invoice was paid. It now compares the reference too.
