# K7: state could be filled, and then nobody could replace a key

Status: partly fixed

**How it showed.** Once anybody had filled the key table, every `add_key` answered `state_full` for good, so a stolen key could not be replaced.

**Cause.** Keys are never freed, and new accounts could take the last of them.

**Fix.** In edition 1 a full table has spare keys that only `add_key` can take. Their price doubles 15 times, so using them up costs
over 50 billion units at the default room and fee.

**Tests.** In `exchange`: `TestAnOwnerCanReplaceAKeyOnceTheTableIsFull` and `TestSpareKeysDoubleInPrice`. Both get `state_full` without the fix.

**Cost.** A new guest image, and up to a sixteenth more keys. Past a full table `add_key` can cost more than the fee in genesis.

**What is left.** A deposit opens an account for a fifth of `open_account`'s fee, so about 42 million units shut newcomers out
(`TestADepositOpensAnAccountForNoLessThanItsFee`). Balances of further assets and ledger accounts have no room, and no genesis is refused for its worst state.

**Rejected.** Reusing a revoked key's cell: frames that it signed must stay authentic, and verifiers check signatures a block ahead.
One spare key for each account: a thief would use it up, and it could double the table.

Second reading: the checker's `full-keys` fills a table and goes into the second lot, and its model agrees. Clients did not know the price, which is RU10.
