# CL153: a cancel in a listed market needs the ledger

Status: open

- **Found by:** A model tester, on 80eb7e1.
- **Showed:** With no link to the ledger, `order cancel SHA-USD 7` exits with 2, and the order rests. `order list` shows it in "units of asset 65535".
- **Cause:** The Go client takes names from the ledger alone, since a false one would misdirect money. For a cancel it could only cancel the wrong order, so a verifier's word would do.
- **Test:** `cli.TestACancelFindsAListedMarketWithoutTheLedger`, which is expected to fail.
