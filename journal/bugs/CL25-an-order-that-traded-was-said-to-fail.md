# CL25: the explorer said that an order which had traded failed

Status: fixed

- **Found by** a tester of the clients.
- **Showed:** "It failed", for a `cut_short` order that had traded 511 lots.
- **Cause:** the page took every outcome but `ok` for a failure.
- **Fix:** `cut_short` and `more` get a notice of their own.
- **Test:** "an operation that stopped part way is not said to have failed", in `web/test/outcomes.test.ts`.
- **Cost:** none.
- **Also:** both clients' comments promised 4,096 references to a call, where verifiers take 1,024.
- **Second reading:** in Chromium, on a real chain, a `cut_short` order and a `cancel_all` that answered `more` both showed "It ran out of work".
  A cancel of no order still showed "It failed", and beside a good order "1 of its 2 operations failed".
