# GM91: false deeds stop every sale for a window

Status: partly fixed

**How it showed.** By [counting what a stranger pays](../outbox.md#what-a-stranger-pays). It sells itself 8,388,608 withdrawals that do not exist, for 84 million units of fees. Under a 7-day window nothing can then be sold for 8 days. No money is lost, and withdrawals are paid as usual.

**Cause.** The ledger cannot tell a false deed from a true one until a root is final, and its state must have a bound.

| option | why not |
| --- | --- |
| a higher bid evicts a deed | that deed may be true, and its buyer would lose the price |
| a share for each buyer | a new buyer costs one fee |
| refuse numbers past the outbox's end | the ledger does not know that end, and one number can have any count of false deeds |
| a fee that rises as the room fills | at the same cost it stops small sales, and quotes and providers must follow it |
| room in proportion to a locked bond | Each provider would own its room, but it needs a new transaction and new state. Not built |

**Fix.** Edition 3 has spare deeds beyond the room, each of which locks a pledge that doubles with their lot. Unlike a rising fee it costs a true sale nothing, since the payout gives it back.
A chain whose room is not full runs as before. The pledge goes by the count before the block: one that went by the count at the sale could pass what the block's plan had checked.

**Cost.** Up to 59 MB more of the ledger's state. An attacker who burns a further X makes providers lock about X / 65,536 for each sale, and a provider of another asset needs asset 0 for that.

**Tests.** `ledger.TestFalseDeedsLeaveRoomForATrueSale` was the expected failure, and `pledge_test.go` has the others. All have room for two: no real node was filled.

**What is left.** Edition 2 is frozen: `ledger.TestUnderEdition2FalseDeedsLeaveRoomForATrueSale` is expected to fail.

Second reading: with room for five, 12 random runs of sales, payouts and restarts, across an upgrade or a rise of the fee, kept the money whole and a follower equal.
On real processes under edition 2, two ledger nodes of release 0.3.0 and two of this one agreed through nine sales, a restart and the first six payouts.
