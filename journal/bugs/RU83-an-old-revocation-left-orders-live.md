# RU83: a key that was revoked under edition 1 keeps its orders through the upgrade

Status: open

**How it shows.** A trading key rests a bid under edition 1, and a bare `revoke_key` revokes it. After the upgrade to edition 2 the bid still trades.

**Why it stays.** Orders from before edition 2 name no key. A revocation under edition 2 ends all such orders of the account, but the upgrade does not do so for earlier revocations. That would also end the orders that the owner has placed since.

**Test.** `exchange.TestTheUpgradeEndsTheOrdersOfAKeyThatWasRevokedBeforeIt` is expected to fail.
