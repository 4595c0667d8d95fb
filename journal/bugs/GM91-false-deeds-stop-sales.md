# GM91: false deeds stop every sale for a window

Status: open

**How it showed.** By [counting what a stranger pays](../outbox.md#what-a-stranger-pays). It sells itself 8,388,608 withdrawals that do not exist, for 84 million units of fees. Under a 7-day window nothing can then be sold for 8 days. No money is lost, and withdrawals are paid as usual.

**Cause.** The ledger cannot tell a false deed from a true one until a root is final, and its state must have a bound.

| option | why not |
| --- | --- |
| a higher bid evicts a deed | that deed may be true, and its buyer would lose the price |
| a share for each buyer | a new buyer costs one fee |
| refuse numbers past the outbox's end | the ledger does not know that end, and one number can have any count of false deeds |
| a fee that rises as the room fills | at the same cost it stops small sales, and quotes and providers must follow it |
| room in proportion to a locked bond | The best so far, since each provider would own its room. It needs a new transaction, new state and a change to every provider. Not built |

**Test.** `ledger.TestFalseDeedsLeaveRoomForATrueSale`, with room for two.
