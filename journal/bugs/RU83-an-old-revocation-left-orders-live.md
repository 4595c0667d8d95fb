# RU83: a key that was revoked under edition 1 keeps its orders through the upgrade

Status: fixed

**How it shows.** A trading key rests a bid under edition 1, and a bare `revoke_key` revokes it. After the upgrade to edition 2 the bid still trades.

**Cause.** Orders from before edition 2 name no key. A revocation under edition 2 ends all such orders of the account, but the upgrade did not do so for earlier revocations. One frame cannot read every key.

**Fix.** When such an order is met, the rules look through its account's keys from before edition 2. If one is revoked the order has ended, and so have the owner's own from that time. One fill's work covers 8 keys, so an account with more is taken to have a revoked one.
A key that is added later keeps the answer, so adding keys never ends an order. The sequencer [removes these orders](../ended-orders.md), with events, while cancels go first after the upgrade.

**Rejected.** Letting the operator mark the accounts is exact, but the orders would trade if it did not.

**Test.** `exchange.TestTheUpgradeEndsTheOrdersOfAKeyThatWasRevokedBeforeIt`.
