# CL49: a CSV statement cut a reference that ends in its payee's number

Status: fixed

- **Found by** a tester of the clients.
- **Showed:** payments to account 3 under `lot @3` and `lot` were both shown as `lot`. Amounts were right, and the chain, `tx` and the explorer had the whole text.
- **Cause:** the statement took off the ` @3` that `pay` adds when payees share a reference, so that it matched the invoice. A typed one is the same bytes on the chain.
- **Fix:** `reference` is as it was posted. The text without the number moves to a new last column, `invoice`.
- **Not chosen:** marking a typed one on the chain, which would change what earlier payments are compared by.
- **Test:** `statement.TestAReferenceThatEndsInItsPayeesNumberIsShownWhole`.
- **Cost:** one more column. The released ten keep their names and places. `invoice` still cannot tell a typed ` @3` from `pay`'s.
- **Second reading:** both sides' statements show `lot @3` and `lot` apart. `a @3 @3`, `b @33`, `@3`, a hashed reference and six rows of `pay` were right in both columns. A formula gets its apostrophe in both.
  The test fails on the old code, and if either column repeats the other. The changed tests are as strict, though the one of `INV-0050` now meets `invoice`; the stories check `reference`.
