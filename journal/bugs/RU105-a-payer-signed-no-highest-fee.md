# RU105: A payer signed no highest fee

Status: fixed in edition 3

- **Found by** a model tester, reading the last lines of [RU10](RU10-a-spare-key-cost-more-than-was-listed.md) on 80eb7e1.
- **Showed:** a payment that was held up while others used references paid the risen fee, which can reach 32,768 units. `pay` said so only afterwards.
- **Cause:** a transfer could not name a price.
- **Fix:** from edition 3 it can, and answers `state_full` above it. `transfer` and the app sign for the fee that they have read, and `pay` for the highest that it announced for one row. Programs have `CapFee` and its twins.
- **Cost:** two bytes or more for each such payment. One that meets a risen fee must be sent again.
- **Not changed:** the crowd fee is one fixed price, which the commands and the app show beforehand.
  A run's sum can still pass the announced one, up to the announced highest for every row, and `pay` then says so.
- **Second fix:** a program that named no fee still paid what was due. Signers now name the fee that their client last read, and read it again after a `state_full`.
  That costs one read for each client, and one refusal for each rise. A program that never looks at outcomes is refused from then on.
- **Rejected,** on paper: a default of 0 stops every program at half the room. Reading the fee on a timer makes payments wait for verifiers. A fixed ceiling in the rules still charges more than was read.
- **Left:** edition 2 cannot read a highest fee, and only the rules see the fee that is due. A signer that was made before the upgrade names none.
- **Tests:** `exchange.TestAReferenceCostsNoMoreThanItsPayerSignedFor`, `jobs.TestNoPayerPaysMoreForAReferenceThanItHasRead`, and "a payment is signed for the fee that was last read" in TypeScript and Python.
  `exchange.TestUnderEdition2APaymentPaysNoMoreThanItsPayerRead` is expected to fail.
- **Second reading:** the new Python client still paid on nodes of 80eb7e1. A Go signer takes a sequencer's word for the edition, so the operator can switch its default off.
  That was not tried on real processes. `client.TestAPaymentNamesAHighestFeeThoughASequencerNamedAnOlderEdition` is expected to fail.
