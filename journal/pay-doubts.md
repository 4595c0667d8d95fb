# One rule for doubts, or guesses

`pay` guesses whether a new reference is an old one that was retyped, or that a spreadsheet has rewritten. No guess is complete, so
[PR7](bugs/PR7-a-rewritten-row-is-paid-again.md) and [PA721](bugs/PA721-a-saved-file-was-paid-again.md) pay twice with no question.
The alternative is one rule: a new reference for the payee, asset and amount of a remembered payment, or of another row, is a doubt, and one
answer covers the file. [The patch](pay-doubts/one-rule.patch) builds it, in 425 fewer lines. Its tests were not ported.

## The trial

[`year.py`](pay-doubts/year.py) pays model-written files with the real commands, on a devnet, and checks each payer's balance against its count.
A year has 12 files of 200 invoices, in nine styles of reference, and two copies of a paid month that a modelled spreadsheet has saved.
Some months also have two *reminders*: last month's invoices, entered again. Of those, 40% keep their reference, 25% are retyped, 10% have been
through a spreadsheet, and 25% have another reference. Payers differ in how many of their payees always bill one amount: 2%, 35% or 90%.
Each row below is nine years, three for each kind of payer, and 126 files.

A *careful* clerk answers every doubt truly. A *hurried* one does so for up to 10, and otherwise calls them all new. The second is worked out from the
first one's run. The devnet forgets no reference, so a false doubt counts only if its cause is within three months. All these shares are guesses.

| months with reminders | design | paid twice, careful | reminders paid twice, hurried | false doubts | files stopped by them |
| --- | --- | --- | --- | --- | --- |
| 2 (36 reminders) | guesses | 5 | 9 | 830 | 12 |
| | one rule | 0 | 12 | 8,460 | 95 |
| | guesses, without fellows | 9 | 9 | 0 | 0 |
| 11 (198 reminders) | guesses | 24 | 45 | 5,995 | 75 |
| | one rule | 0 | 35 | 8,459 | 93 |
| | guesses, without fellows | 40 | 40 | 1 | 1 |

- Every double payment of a careful clerk was a reminder under another reference. No design paid a retyped or saved row unasked.
- A hurried clerk also pays the saved copies again, alike in all designs: 605 and 630 of 3,600 rows.
- The one rule is plainly better where amounts seldom repeat. With 11 months of reminders, a hurried clerk paid 1 twice, against 11, for 115 false
  doubts against 63. Where they do repeat, it asks about 60 to 170 rows each month, and the true doubts drown.

## The choice

The guesses stay, and it was close. The one rule never pays twice unasked, and takes one answer for a file where the guesses take one for each row.
But its 0 needs a clerk who checks up to 170 rows each month. With one who does not, it paid 47 twice against 54, which is too little to tell them
apart. For that it stops three files in four, and every unattended script that pays a rent. The manual promises that new invoices need no flag.

**A wrong guess** was that the guesses raise almost no false doubts. All but one came from `suspectFellows`, the fix for PR7: one unchanged
reminder makes last month's transaction look like this file's, and so puts every repeated amount in doubt. By the same accident it caught 20
reminders under another reference, so it stays.

**Not tried:** the one rule only for amounts that the payee has been paid just once. It would keep the gain where amounts seldom repeat.
