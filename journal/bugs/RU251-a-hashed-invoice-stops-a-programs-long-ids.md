# RU251: One hashed invoice stops all of a program's equal payments with long ids

Status: fixed

- **Found by** a model tester of [CL20](CL20-a-hashed-reference-in-capitals.md)'s fix, which caused it.
- **Showed:** on real processes, `transfer` paid 3 USD under `Büromiete`. A program of release 0.3.0 then sent five of 3 USD to that payee, each under `order-` and its own UUID. All answered `similar_reference`.
- **Cause:** edition 3 folds all hashes alike. A refused payment does not enter the table, so only others' payments, or 90 days, remove the first.
- **Fix:** hashes no longer fold alike. The rules cannot tell two hashes of one invoice from those of two, but its payer can. So all three clients add [a hint](../../docs/programmers/signing.md#hints) of 8 bytes
  to a hashed reference, which meets the other's first alias. A payment with aliases hints at the whole hash that release 0.3.0 would post, so [PA115](PA115-a-long-shared-invoice-has-two-references.md) stays as it was.
- **Cost:** edition 3's format changed. A hashed payment that has no hint, as from release 0.3.0, is again compared exactly if it comes second, as its manual says. The dearest payment takes 1,011 instructions for each unit, up from 861, of 1,300.
- **Rejected,** on paper: hints on readable references too, which would replace the rules' folding. A transaction of 256 payments under UUIDs would no longer fit its 16 kB.
  Folding hashes alike for a short time only would still refuse a program's unrelated payments.
- **Tests:** `exchange.TestAPersonsHashedInvoiceDoesNotStopAProgramsLongIDs`, `jobs.TestAProgramIsStoppedOnlyByACommandsPaymentOfItsOwnHashedInvoice`, and the shared cases' hints in each client.
  `exchange.TestHashedSpellingsPayOnceIfOneHasAliases` now builds its payments as the clients do, and has five pairs for two.

Second reading: on real processes, 20 false roots at random steps of a frame with hinted, aliased and checked transfers were all removed, and the true root became final.
The three clients' hints were compared on 29,781 random texts. Python added a needless one to a further part whose invoice has about 32 characters, and no longer does.
The fix also lets a program's payment with aliases repeat an earlier hashed one that has no hint: `exchange.TestAProgramsAliasesMeetAnEarlierHashThatHasNoHint` is expected to fail, as [CL20](CL20-a-hashed-reference-in-capitals.md).
