# RU202: The commands paid again what the app had paid in parts

Status: fixed

- **Found by** a model tester of [PA108](PA108-requests-and-parts-of-invoices.md)'s fix.
- **Showed:** after 400 and 600, `pay` said that 400 was paid and advised paying the difference. A retyped number paid 1,000 again.
- **Cause:** the commands never looked up later parts, and compared single amounts.
- **Fix:** `pay` adds the later parts to a first that differs from its row. Both commands also doubt a payment that equals the sum of those which share a first alias.
- **Cost:** one more round of reads if a row's amount differs, and memory for each remembered payment to the file's payees. Neither was measured.
- **Tests:** `payrun.TestARowIsComparedWithAllOfItsInvoicesParts` and `jobs.TestAnInvoiceThatWasPaidInPartsIsNotPaidAgain`.
- **Second reading:** on nodes of 80eb7e1, after three parts of a hashed invoice, `pay` found their sum paid and refused another amount, and `transfer` doubted a retyped number.
