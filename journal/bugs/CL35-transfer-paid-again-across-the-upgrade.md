# CL35: `transfer --reference` paid again what `pay` had paid under edition 0

Status: fixed

- **Found by** a tester of the clients.
- **Showed:** `pay` paid `INV-1` on the old rules. After the upgrade `transfer --reference INV-1` paid it again, with exit 0.
- **Cause:** edition 0 posts no references, and only `pay` had [D13](D13-paid-twice-across-the-upgrade.md)'s look at payments with none.
- **Fix:** `transfer` looks too, for the same 90 days, and asks for `--since N` if it finds an equal one or history is short.
- **Test:** `released.TestRowsPaidAcrossTheUpgradeAreNotPaidAgain`. It was seen to fail with that look taken out of `transfer`.
- **Cost:** for those days it reads the account's whole statement, unless it has `--since`.
- **Second reading:** All three invoices are refused after the upgrade.
