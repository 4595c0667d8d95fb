# PA790: a long number counted as no reference beside a total

Status: fixed

- **Found by** the second reading of [PA720](PA720-a-groups-total-was-paid-in-other-layouts.md), whose fix caused it, on real processes.
- **Showed:** `pay` refused a payee's invoices of 50, 50 and 100, with numbers of 16 digits, if the last number ended in 0. It also paid a real total if a number in its group did.
- **Cause:** such a number may have lost digits, so other checks take it for no reference. The check of totals did too, though one in ten honest numbers ends so.
- **Fix:** there it counts as a reference, unless its row has a word such as Total.
- **Test:** `payrun.TestALongNumberThatEndsInZeroIsAReferenceBesideATotal`.
