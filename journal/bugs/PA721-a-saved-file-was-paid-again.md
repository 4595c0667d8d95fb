# PA721: a file that LibreOffice had saved was paid again

Status: partly fixed

- **Found by** a model tester, with LibreOffice and real processes. Of 83 rewritings, 30 raised no doubt.
- **Showed:** a paid file was saved under another name, and so had no journal. `MAY-1001` had become `05/01/01`, `2027:15` `2027:15:00`, and `Счёт-15` `????-15`. Every row was paid again.
- **Cause:** doubts came only from a list of what spreadsheets read, and that depends on the program, its language and its settings.
- **Fix:** they also come from what spreadsheets write, which is a short list. Such a reference is compared with the equal payments in the statement, and is in doubt if one has its numbers in another layout. One with a `?` is in doubt beside any equal payment whose reference cannot be read.
- **Cost:** a question for a new invoice that happens to fit.
- **Test:** `payrun.TestWhatASpreadsheetWritesIsADoubtBesideAPaymentOfAnotherKind`.
- **Left:** a plain number, as from `1.5E2`, `=1+1` or a long decimal, looks just like a new invoice: `TestANumberThatASpreadsheetWorkedOutIsADoubtWithNoJournal` is expected to fail. So does `01/02/00` after `1/2/100`. Beyond the statement's last 50,000 lines there is no text to compare.

Second reading: on real processes under editions 2 and 3, years of equal daily rows, month names, times and 8,100 long numbers raised no doubt. Dates after a word did: [PA791](PA791-a-word-put-every-date-in-doubt.md). Checking 365 dates against 730 equal payments takes 0.8 s of a core, where it took 0.4 s.

Asking about every equal payment would end this. It [was built and tried](../pay-doubts.md), and lost narrowly.
