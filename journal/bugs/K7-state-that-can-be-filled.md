# K7: state could be filled, and then nobody could replace a key

Status: partly fixed

**How it showed.** Once anybody had filled the key table, every `add_key` answered `state_full` for good, so a stolen key could not be replaced.

**Cause.** Keys are never freed, and new accounts could take the last of them.

**Fix.** In edition 1 a full table has spare keys that only `add_key` can take. Their price doubles 15 times, so using them up costs
over 50 billion units at the default room and fee.

**Tests.** In `exchange`: `TestAnOwnerCanReplaceAKeyOnceTheTableIsFull` and `TestSpareKeysDoubleInPrice`. Both get `state_full` without the fix.

**Cost.** A new guest image, and up to a sixteenth more keys. Past a full table `add_key` can cost more than the fee in genesis.

**In edition 2.** The ledger burns `open_account`'s fee for each deposit to a key, and leaves it out of the bid, which is what the failed attempt below lacked. Filling the default table now costs 230 million units, not 21 million.
A decree can raise the rooms and change the fees, so a full table is no longer final. It is refused if the worst state passes the memory that it states. `reference_room` stays fixed, since a larger ring moved every reference's cell.
Tests: `ledger.TestADepositOpensAnAccountForNoLessThanItsFee`, `TestTheOpeningFeeBuysNoPlaceInABlock`, `TestUnsafeFeesAndRoomsAreRefused`, and `jobs.TestADecreeLetsNewcomersIntoAFullKeyTable` on real nodes.

Balances of further assets still have no price, for the reason under "Rejected". The worst state counts every asset in every account, so they cannot pass the stated memory.
Their test asked for a price, and was replaced by one that asks for that bound: `exchange.TestBalancesOfFurtherAssetsAreWithinTheWorstState`. A genesis is not refused for its worst state; `init` prints it.
The memory is 232 bytes a cell, from the 15 GB that docs/contributors/replay.md gave for 65 million. It was not measured again.

**What is left.** Ledger accounts have no cap (`ledger.TestTheSupplyCannotBuyMoreAccountsThanANodeHolds`, which measures 50 and extrapolates).

**What edition 1 left.** Deposits that share a ledger transaction open accounts for a tenth of `open_account`'s fee, so about 21 million units shut newcomers out.

**Failed attempt.** An `inbox_item` fee equal to `open_account`'s closed the discount. But the ledger ranks by fee, so bulk senders then outbid a lone forced exit at the usual fee
(`ledger.TestHeavyInboxTransactionsKeepNoUserOut`). That is worse than a table which fills for a tenth of the price, and it was undone. Charging only deposits that name a key would rank them above exits in the same way.

**Rejected.** Reusing a revoked key's cell: frames that it signed must stay authentic, and verifiers check signatures a block ahead.
One spare key for each account: a thief would use it up, and it could double the table.
Taking the fee out of a deposit: it may be in another asset. A fee or a room for balances: a fill and a deposit make them too, and neither can be refused or charged.
A cap on ledger accounts: whoever filled it would stop payouts to new addresses, which go in order.

Second reading: the checker's `full-keys` fills a table and goes into the second lot, and its model agrees. Clients did not know the price, which is RU10.

Second reading of the replaced test: its state has 131,840 bytes, ten times what it began with, against a bound of 246,592. So it guards the term for balances, and the rules offer no price to ask for.

A price for new ledger accounts that doubles with their number, as for spare keys, was weighed on paper. It would bound those that `send` makes. But a payout makes one too, and its fee is set in the exchange,
which cannot see the ledger's accounts. Charging every withdrawal that price would let an attacker price users out of leaving. The whole fix is to keep the accounts on disk, which is no small one.
