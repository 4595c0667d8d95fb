# RU203: A request read Paid for a number with other vowel signs

Status: fixed

- **Found by** a model tester of [PA108](PA108-requests-and-parts-of-invoices.md)'s fix.
- **Showed:** January's payment made March's request read Paid, in Thai, and June's in Hindi.
- **Cause:** an equal first alias counted as sure, and aliases drop marks.
- **Fix:** it is sure only if the payment's number can be read, and the request's has no marks. Otherwise it reads "May be paid".
- **Cost:** so does a long or accented number that was only retyped.
- **Test:** `web/test/invoice.test.ts`, "differs in a vowel sign".
- **Second reading:** found nothing in the code or its test. It was not tried in a browser.
