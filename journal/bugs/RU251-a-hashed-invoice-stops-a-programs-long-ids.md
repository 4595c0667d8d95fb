# RU251: One hashed invoice stops all of a program's equal payments with long ids

Status: open

- **Found by** a model tester of [CL20](CL20-a-hashed-reference-in-capitals.md)'s fix, which caused it.
- **Showed:** on real processes, `transfer` paid 3 USD under `Büromiete`. A program of release 0.3.0 then sent five of 3 USD to that payee, each under `order-` and its own UUID. All answered `similar_reference`.
- **Cause:** edition 3 folds all hashes alike. A refused payment does not enter the table, so only others' payments, or 90 days, remove the first.
- **Not fixed:** the rules cannot tell two hashes of one invoice from those of two.
- **Test:** `exchange.TestAPersonsHashedInvoiceDoesNotStopAProgramsLongIDs` is expected to fail.
