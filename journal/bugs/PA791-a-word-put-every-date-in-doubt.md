# PA791: one payment under a word put every date in doubt

Status: fixed

- **Found by** the second reading of [PA721](PA721-a-saved-file-was-paid-again.md), whose fix caused it, on real processes.
- **Showed:** after 80 USD under `Deposit` or `May`, `pay` asked about each row of 80 USD to that payee with a date for its reference.
- **Cause:** a date is in doubt if it has all the numbers of an earlier reference, and a word has none to miss.
- **Fix:** a reference with no digit is the source of no number, unless it is a formula.
- **Not taken:** clearing `2027-06-14` after an equal `INV-1027`, which still raises a question. `INV` could be a month in some language, and a closer rule risks a second payment.
- **Test:** `payrun.TestAReferenceWithNoDigitIsNotTheSourceOfADate`.
