# CL153: a cancel in a listed market needed the ledger

Status: fixed

- **Found by:** A model tester, on 80eb7e1.
- **Showed:** With no link to the ledger, `order cancel SHA-USD 7` exited with 2, and the order rested. `order list` showed it in "units of asset 65535".
- **Cause:** The Go client took names from the ledger alone, since a false one would misdirect money.
- **Fix:** `order list`, `cancel` and `cancel-all` take a verifier's names once the ledger has not answered for 5 s. So does a Go client with `NamesFromVerifiers`.
- **Not taken:** doing that in every client, as the first test asked. `Market` cannot tell whether its number is for a cancel or an order.
- **Cost:** while the ledger is out of reach, a lying verifier can turn a cancel to another market.
- **Test:** `cli.TestACancelFindsAListedMarketWithoutTheLedger`, which also sees `order place` refused.
- **Second reading:** the test had lost its plain Go client. [CL300](CL300-a-programs-cancel-needed-an-option.md) gives that back.
