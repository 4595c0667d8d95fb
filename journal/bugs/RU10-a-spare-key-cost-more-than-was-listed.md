# RU10: a spare key cost more than the chain and the commands said

Status: partly fixed

**How it showed.** With a full key table, `GetChain` and `quayside markets` gave the usual fee, and `key add` paid up to 32,768 times that without a word.

**Cause.** The fix for K7 made the price depend on the state, and clients knew only genesis.

**Fix.** `add_key_fee` in `GetChain` is the price now, and the Go client has `KeyFee`. `key add` refuses a price above the usual one
unless `--max-fee` covers it. `markets`, which needs no verifier, says that short room costs more.

**Test.** `TestASpareKeyCostsNoMoreThanItsUserAgreedTo` in `e2e/jobs`. Without the fix the command pays double and exits with 0.

**Cost.** `key add` makes two more reads.

**What is left.** A transaction names no price. If others use up the lot between the read and the block, it pays the next lot's.
Closing that needs a new field in the operation, and so a new guest (`exchange.TestAKeyCostsNoMoreThanWhenItWasSignedFor`).
