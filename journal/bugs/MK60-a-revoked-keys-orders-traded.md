# MK60: a revoked key's orders still traded

Status: partly fixed

- **How it showed.** A stolen key bid 500 USD for one credit worth 25. Its owner revoked it, and the bid traded afterwards.
- **Cause.** Orders belonged to accounts, and did not name their key.
- **Fix.** In edition 2 they do, and [end with it](../grants.md#ending-orders), whichever client revokes it. Under older rules `key revoke` and the Go client's `Signer.Cancel` cancel all of the account's orders in the same transaction, and go on until none is left.
- **Test.** `exchange.TestARevokedKeysOrdersNeverTrade` has 2,000 resting, with and without work to remove any. `TestKeysAndOrdersFromBeforeTheUpgrade`. `jobs.TestUnderEdition1ARevocationCancelsAndALimitIsRefused`.
- **Cost.** Under edition 1, a thief can trade between the transactions that cancel over 1,023 orders, and a bare `revoke_key` cancels nothing. Orders of a key that was revoked before the upgrade stay open.

Second reading: no ended order traded, but a revocation could leave their funds held, which is [RU82](RU82-a-revocation-left-funds-held.md). Over 511 of them at the best price leave a taker `cut_short`, as so many live orders of one lot would.
`ListOrders` does not mark them. A key that was revoked under edition 1 keeps its orders through the upgrade.

**What is left.** Edition 1 is frozen, with this fault and those of [LG60](LG60-stale-quotes-after-a-pause.md) and [GM60](GM60-a-beaten-liar-profited.md). `exchange.TestUnderEdition1ARevokedKeysOrdersEnd` is expected to fail.
