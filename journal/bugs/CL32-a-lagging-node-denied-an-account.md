# CL32: commands believed a lagging node that an account or a payment did not exist

Status: fixed

- **Found by** the developer, by reading.
- **Showed:** with a verifier a little behind and not stale, `balance` and others exited with 8 for a new account, and advised a deposit.
  With the ledger's nodes a block behind, `balance --ledger` lacked a payment just made, though the manual sends users there to learn whether to pay again.
- **Cause:** as in [CL21](CL21-a-lagging-verifier-said-unpaid.md), each command is a new client that has seen no block.
- **Fix:** a command that finds no account or key looks again once a verifier has all that is posted. `balance --ledger` includes the newest block that any ledger node shows.
- **Not changed:** an account's balances, orders, keys and statement can be up to three blocks old. They name their block, and are a true prefix, which is what is promised.
- **Tests:** `jobs.TestALaggingVerifierIsNotBelievedThatThereIsNoAccount` and `jobs.TestALedgerBalanceIncludesThePaymentThatWasJustMade`.
- **Cost:** a mistyped account or key takes about two blocks to be refused, and exits with 1 while the ledger is halted. A frozen ledger node delays `balance --ledger` until it is given up on.
- **Second reading:** With a verifier cut off, eight commands waited and found the new account (2 of 2); the earlier build's `balance` exited 8. A lagging balance --ledger ran only in its e2e test.
