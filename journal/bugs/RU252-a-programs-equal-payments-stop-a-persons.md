# RU252: A program's equal payments stop a person's

Status: partly fixed

- **Found by** the developer, as a cost of [CL20](CL20-a-hashed-reference-in-capitals.md)'s checked transfers.
- **Showed:** beside a program that kept paying one payee one amount, `pay` sent an equal row again and again until its timeout, and then called it unknown.
- **Cause:** any equal payment since its check stops a checked transfer. The next check finds that it was another invoice.
- **Fix:** `pay` ends after five such rounds on end that pay nothing. It says why, and exits with 5.
- **Cost:** a sixth round might have got through.
- **Second fix:** the rules' second table also names a readable payment by its letters and its digits other than 0. Any two spellings that share an alias agree in those, so only such a payment, or a hashed one, stops a checked transfer.
- **Its cost:** that table turns over twice as fast, and each payment without aliases writes one more cell. A date or number that a spreadsheet has rewritten, and that a program pays between a command's check and its transfer, no longer stops that.
  It never stopped the program when that came second.
- **Left:** if either reference is hashed, the row cannot be paid until the program pauses. The rules would need SHA-256 to compare a readable text with an alias, at about 4,000 instructions by an estimate. And the commands' own check asks about every hashed payment without aliases.
  Dropping the rule there would pay twice, which is worse.
- **Tests:** `exchange.TestAProgramsOtherPaymentDoesNotStopACheckedTransfer`, `TestAnySpellingStopsACheckedTransfer` and `jobs.TestPayGetsPastAProgramsEqualPaymentsOrEnds`. `exchange.TestAProgramsOtherPaymentDoesNotStopACheckedTransferThatIsHashed` is expected to fail.

Second reading: checked transfers ran in the dispute that [RU251](RU251-a-hashed-invoice-stops-a-programs-long-ids.md) describes. The changed tests are as strict as before, for the narrower rule.
