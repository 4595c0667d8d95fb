# CL107: A Go signer shuffled the orders that waited for a verifier

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** ten replacements of a bid, 300 ms apart, were numbered at random, and the bid was left at an old price.
- **Cause:** each waiter asked a verifier by itself, and calls that needed none went past.
- **Fix:** all but cancels wait behind the call before them. A waiter's cancels drop only earlier orders.
- **Cost:** a transfer now waits behind an order, as documented.
- **Tests:** `client.TestCallsThatWaitForAVerifierKeepTheirOrder`.
