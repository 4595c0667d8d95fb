# RU201: The app paid a paid invoice again from its link

Status: fixed

- **Found by** a model tester of [PA108](PA108-requests-and-parts-of-invoices.md)'s fix.
- **Showed:** after a broker's 400 and the shipper's 600 of 1,000, the link proposed 400 more. After 300, and 700 under a retyped number, it proposed 700.
- **Cause:** the link had what all payers had paid under all spellings, and the app took that from its own exact payments.
- **Fix:** the link has each payer's exact payments. If the account has also paid under another spelling, the app works out no rest, and the user must tick the box.
- **Cost:** that tick, and a longer link.
- **Test:** `web/test/app/invoices.ts`, "a paid invoice's link pays no more".
- **Second reading:** found nothing in the code or its test. It was not tried in a browser.
