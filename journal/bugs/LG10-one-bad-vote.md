# LG10: one validator's copy voided a decree

Status: fixed

- **Showed:** a copy with junk under another validator's name was sent with the others, and the ledger refused the decree, blaming the honest one.
- **Cause:** votes were merged unchecked.
- **Fix:** `govern.Read` verifies each vote, leaves out those that do not count, and the command names their file.
- **Test:** `govern.TestOneBadCopyDoesNotVoidAQuorum`.
- **Second reading:** read against its cause; no fault found.
