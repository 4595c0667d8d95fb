# CL300: a Go program's cancel in a listed market needed the ledger, or an option

Status: fixed

- **Found by** the second reading of [CL153](CL153-a-cancel-in-a-listed-market-needs-the-ledger.md), whose test no longer called `Market` on a plain client.
- **Showed:** with no link to the ledger, `Market` failed for a listed market, so a program could not cancel there by name.
- **Cause:** only a client with `NamesFromVerifiers` asked a verifier.
- **Fix:** `Market` takes a verifier's number, and remembers that. The client sends no order or grant in that market, and no listing, until the ledger confirms the number. `ListedMarket` asks only the ledger, and the commands that do not cancel use it.
- **Cost:** while the ledger is out of reach, a lying verifier can turn a program's cancel to another market. The guard does not follow a number that is handed to another client.
- **Test:** `cli.TestAProgramFindsAListedMarketWithoutTheLedgerOnlyToCancel`.
