# CL49: a CSV statement cuts a reference that ends in its payee's number

Status: open

- **Found by** a tester of the clients.
- **Shows:** payments to account 3 under `lot @3` and `lot` are both shown as `lot`. Amounts are right, and the chain, `tx` and the explorer have the whole text.
- **Cause:** the statement takes off the ` @3` that `pay` adds when payees share a reference, so that it matches the invoice. A typed one is the same bytes on the chain.
- **Not tried:** never cutting, which would stop `pay`'s references from matching their invoices, in the commoner case.
- **Test:** `statement.TestAReferenceThatEndsInItsPayeesNumberIsShownWhole`, expected to fail.
