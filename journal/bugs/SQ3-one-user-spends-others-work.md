# SQ3: one user voided other people's accepted transfers

Status: fixed

**How it showed.** A user paid an account in the block that opened it. The preview took the money for gone, and the user's later buys for unfunded.
In the block they swept the user's own orders, with the work that the frame had declared for others, whose transfers answered `out_of_work`.
A payment that expires just before its block does the same, for nothing, and so did honest orders as trade reopened after an upgrade.

**Cause.** A frame's work is one pool, and a user could choose an outcome that the leader cannot know.

**Fix.** The leader finds the transactions and inbox items whose outcome depends on their block. Until the preview agrees with that block, a frame ends after each key's trades.
Where that would take over half of a block, it refuses such transactions for now.

**Tests.** In `leader`: `TestAUserWhoMisleadsThePreviewSpoilsNobodyElsesTransfer`, `TestAnOrderIsInDoubtJustBeforeTradeReopens` and `TestWhatIsInDoubtWaitsWhileTradesAreTooManyToKeepApart`.

**Cost.** The leader reads each transaction's operations once more. On a busy chain a last block within about four blocks is never met.
An inbox item that is in doubt cannot be refused, so its sender can hold trades to `block_frames` a block for a few blocks.

**What that left.** The preview can still be wrong through a fault that no user chooses: a stall that lets orders expire, an overdue inbox item, a payout that frees a full outbox, or a new leader,
who does not know the last one's doubts. It showed with honest users too: a frozen leader let 20 orders expire, and 12 later transactions answered `out_of_work`.

**Second fix.** In edition 1 a frame keeps back the fixed work of all its operations, which their bytes alone decide. Fills, dear prices and a `cancel_all`'s removals get only the rest.
So whatever the preview thought, no transfer, withdrawal, cancel or change of keys is starved by its frame. The leader's margin also has a fill for each order that was seen to need none.

**Its tests.** `exchange.TestNoTradeStarvesAnOperationOfFixedWork`; in `leader`, `TestAPaymentThatExpiresInAStallSpoilsNobodyElsesTransfer` and `TestEveryOrderCanMeetOneThatAStallLeftInTheBook`;
and the TypeScript fault test, which again allows only `ok` and `expired`.

**Its cost.** Edition 1's rules and guest image changed. A frame must declare 4,096 units for a transaction that passes its own limit, and the fixed work of one with a wrong number.
The orders' margin fills more of a block that has room, and shrinks with the rest of the margin under load.

**What that left.** After such a fault, a sweep that was not foreseen can still use up the fills of the orders behind it in its frame. They answer `cut_short`, or `out_of_work` if they could not pay to rest.
`TestASweepThatAStallLetsThroughSpoilsNobodyElsesOrder` showed it. Keeping a fill back for every order would triple the least that an order costs, and still not cover one that meets two.
Edition 0 is released, so there any operation can still be starved, as can those of a frame that was accepted under it and is posted after the upgrade.

**Rejected.** Refusing all that is in doubt would end short expiries. Keeping apart only the user's own account fails, since a cancel that expires leaves orders for anybody to sweep.
A new leader could doubt all that it inherits, but each election on a busy chain would then hold trades to `block_frames` a block.

Second reading: the second fix let a false root become final, which is [RU20](RU20-starved-cancel-alls-passed-the-step-limit.md). On real processes, in four stalls, an unforeseen sweep starved none of 480 transfers, withdrawals, cancels and new keys behind it. None of the 80 orders there could rest.
Verifiers on one thread and on four agreed, and a watcher replayed a chain of b792e2f with 600 starved operations to the same outcomes and roots. The changed tests are as strict.

**Third fix.** In edition 2 a frame names each transaction's extra work, and the rules keep it for that transaction. [Editions](../editions.md#work-for-each-transaction) has the formats that lost.
Whatever misleads the preview, a transaction now gets at least the work that it was seen to need, and its share of the margin. It can still need more than that, if the book is not as foreseen.

**Its tests.** `TestASweepThatAStallLetsThroughSpoilsNobodyElsesOrder` passes with no wrapper. It and both cases of `TestAUserWhoMisleadsThePreviewSpoilsNobodyElsesTransfer` failed with the leader's half alone.
`exchange.TestNoSweepTakesTheWorkThatAFrameKeepsForAnother` has the rule.

**What that left.** A chain kept the stall's case until it had edition 2.

**Fourth fix.** A leader cannot foresee a stall, so under edition 1 it now ends a frame after each key's trades at all times. The search for
what is in doubt is gone, with its refusals and their tests. The leader counts those frames as it accepts, so a burst cannot overfill the backlog.

**Its tests.** `TestASweepThatAStallLetsThroughSpoilsNobodyElsesOrderInEdition1` passes with no wrapper, and covers
`TestAPaymentThatExpiresInAStallSpoilsNobodyElsesTransfer`. `TestEdition1AcceptsNoMoreTradesThanTheBacklogHasFramesFor` has the bound.

**Its cost.** A chain under edition 1 takes at most `block_frames` trades of different keys a block: 8,192 a second at the default caps, by
arithmetic. Payments and cancels are not limited, nor are later editions. Frames that an earlier release has accepted are posted as they are.

Second reading: on real processes, a chain that 0.2.0 had founded was offered the exchange mix for 15 s, once at each rate. At 6,000 operations a second nothing was refused. At 16,000, 21% were refused as overload, where the code before the fix refused none. No answer was wrong. A transaction took 65 posted bytes, not 42. By the code, a backlog that is full of such frames has payments and cancels refused too, and under the brake the limit is 4,608 trades a second.
