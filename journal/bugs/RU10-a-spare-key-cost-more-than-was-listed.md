# RU10: a spare key cost more than the chain and the commands said

Status: fixed

**How it showed.** With a full key table, `GetChain` and `quayside markets` gave the usual fee, and `key add` paid up to 32,768 times that without a word.

**Cause.** The fix for K7 made the price depend on the state. Clients knew only genesis, and a transaction named no price.

**Fix.** `add_key` pays more than the usual fee only up to a highest fee that it names, and otherwise answers `state_full`, as a full table does under edition 0.
`add_key_fee` in `GetChain` is the price now. The Go client has `KeyFee` and `AddKeyFor`, and TypeScript `keyFee` and `maxFee`. `key add` signs for `--max-fee` once the price has risen.

**Tests.** `exchange.TestAKeyCostsNoMoreThanWhenItWasSignedFor`, `machine.TestGuestNativeAndModelAgreeOnSaltsAndKeysFees` and `TestASpareKeyCostsNoMoreThanItsUserAgreedTo` in `e2e/jobs`.

**Cost.** A flag and a field in edition 1, and so a new guest. `key add` makes two more reads. A program must name a fee to get past the first lot of spare keys.

**Failed attempt.** Reading the price first was not enough: others could use up the lot between the read and the block.

Second reading: on real processes, one transaction that crossed into the second lot paid only where its highest fee covered the price, and its statement added up. `key add` paid the price and not `--max-fee`, also with `--force`. The changed tests are as strict.
`transfer` and `pay` also name a reference's fee, but only as it is when they start: with a room of 64, a file of 50 rows that began while references were free burned 6,142 units without a word.
