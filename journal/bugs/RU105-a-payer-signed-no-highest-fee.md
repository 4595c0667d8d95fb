# RU105: A payer signed no highest fee

Status: partly fixed

- **Found by** a model tester, reading the last lines of [RU10](RU10-a-spare-key-cost-more-than-was-listed.md) on 80eb7e1.
- **Showed:** a payment that was held up while others used references paid the risen fee, which can reach 32,768 units. `pay` said so only afterwards.
- **Cause:** a transfer could not name a price.
- **Fix:** from edition 3 it can, and answers `state_full` above it. `transfer` and the app sign for the fee that they have read, and `pay` for the highest that it announced for one row. Programs have `CapFee` and its twins.
- **Cost:** two bytes or more for each such payment. One that meets a risen fee must be sent again.
- **Not changed:** a program that names no fee pays what is due, since a default of 0 would stop every earlier program at half the room. The crowd fee is one fixed price, which the commands and the app show beforehand.
  A run's sum can still pass the announced one, up to the announced highest for every row, and `pay` then says so.
- **Tests:** `exchange.TestAReferenceCostsNoMoreThanItsPayerSignedFor` and `jobs.TestACommandPaysNoMoreForAReferenceThanItSaid`. `exchange.TestAPaymentThatNamesNoFeePaysNoMoreThanItsPayerRead` is expected to fail.
