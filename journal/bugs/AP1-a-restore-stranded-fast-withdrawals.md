# AP1: the phone app could strand a fast withdrawal for good

Status: fixed

## After any restore

- **Showed:** on a restored devnet, two fast withdrawals read "Checking" for ever, and the one that had survived never reached its address.
- **Cause:** the app judged a ledger node by the header `Quayside-Signing-Id`, and fell back on the chain's id. Ledger nodes never send that header. The two ids are equal only until a restore, so from then on the app refused every ledger node's answer. Each later fast withdrawal would have stayed in a purse that only the app can reach.
- **Fix:** it reads the id from `GetCursors`, with no fallback. That costs a round trip for each call to the ledger.
- **Wrong guess:** that `GetStatus` has the id.
- **Test:** `web/test/app/restore.ts` has a sold withdrawal in its backup.

## After "Start again"

- **Showed:** a phone that was signed out offered one button, which erased its purses, receipts and requests without a word. If the paper had been replaced, that was the only key to a withdrawal on its way. After a restore, it was also the only list of what had been undone.
- **Fix:** the next set of keys inherits the purses, and for the same account the receipts and requests. The screen names what is still on its way.
- **Option that lost:** a warning alone. The user has no other way back into the account.
- **Test:** "a phone that is signed out keeps its receipts…" in `web/test/app/mishaps.ts`, and the restore's.
