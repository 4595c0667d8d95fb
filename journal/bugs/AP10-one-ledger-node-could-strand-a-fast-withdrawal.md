# AP10: one ledger node could strand a fast withdrawal, and a late phone never offered one

Status: fixed

- **Found by:** A model tester, on 80eb7e1.
- **Showed:** A fast withdrawal that was reopened after 10 minutes said "Nobody paid it early", though nobody was asked. By reading, one ledger node's false nonce was signed and saved for good. The review promised no fee where the waiver had been used, and "7 to 8 days" where 7 was impossible.
- **Cause:** The offer ended by the phone's clock. The app took the first ledger node's answer. No read says whether a waiver is used, and the wait left out the place in the period.
- **Fix:** The offer is made unless the withdrawal is final. The app believes what more ledger nodes say than may lie. The review states the waiver's condition, and gives the date from the period's end.
- **Test:** `web/test/app/withdrawals.ts`, "a fast withdrawal is offered however late", and `withdrawalTermsJob` in `fees.ts`.
- **Cost:** A fast withdrawal needs a third of the ledger's nodes to answer.
