# CL23: a forced cancel said that all were cancelled, and left an order

Status: fixed

- **Found by** a tester of the clients.
- **Showed:** a forced `cancel-all` and then an order waited in the inbox. A second `cancel-all --force` waited for the first, and exited with 0. The order then came to rest.
- **Cause:** the command took any equal transaction in the inbox for its own.
- **Fix:** a `cancel-all` never stands in. Anything else that pays nothing does so only if it is the key's last.
- **Failed attempt:** the second rule alone, which missed an order by another key of the account.
- **Test:** `client.TestAForcedCancelIsSentAgainIfAnOrderWaitsBehindTheFirst`.
- **Cost:** a second ledger fee in that case.
- **Second reading:** with the sequencers down, `cancel-all` and `cancel` were sent again behind the key's own order, and left none.
  Behind an order from the account's trading key, `cancel-all` still waited for the first, exited with 0 and left the order, in 3 of 3 tries.
- **Second reading, of that:** the same case left no order, in 2 of 2 tries. Four forced `cancel-all`s in a row behind an order left none either.
  The changed test is as strict: its old checks now use `cancel`, and `cancel-all` has a stricter one.
- **Third reading,** after CL44 moved the test to `client`: it is as strict about when a cancel is sent again, and fails if either rule is taken out.
  It no longer checks which waiting cancel is joined: it passes if `forceOrJoin` takes the first.
- **Fourth reading,** after CL51 changed the test: it fails if either rule is taken out, and now also if the first waiting cancel is joined.
