# SQ3: one user voided other people's accepted transfers

Status: partly fixed

**How it showed.** A user paid an account in the block that opened it. The preview took the money for gone, and the user's later buys for unfunded.
In the block they swept the user's own orders, with the work that the frame had declared for others, whose transfers answered `out_of_work`.
A payment that expires just before its block does the same, for nothing, and so did honest orders as trade reopened after an upgrade.

**Cause.** A frame's work is one pool, and a user could choose an outcome that the leader cannot know.

**Fix.** The leader finds the transactions and inbox items whose outcome depends on their block. Until the preview agrees with that block, a frame ends after each key's trades.
Where that would take over half of a block, it refuses such transactions for now.

**Tests.** In `leader`: `TestAUserWhoMisleadsThePreviewSpoilsNobodyElsesTransfer`, `TestAnOrderIsInDoubtJustBeforeTradeReopens` and `TestWhatIsInDoubtWaitsWhileTradesAreTooManyToKeepApart`.

**Cost.** The leader reads each transaction's operations once more. On a busy chain a last block within about four blocks is never met.
An inbox item that is in doubt cannot be refused, so its sender can hold trades to `block_frames` a block for a few blocks.

**What is left.** The preview can still be wrong through a fault that no user chooses: a stall that lets orders expire, an overdue inbox item, a payout that frees a full outbox, or a new leader,
who does not know the last one's doubts. Only work declared for each transaction would end that, which changes the frame format.
`TestAPaymentThatExpiresInAStallSpoilsNobodyElsesTransfer` shows it, as a known bug.

**Rejected.** Refusing all that is in doubt would end short expiries. Keeping apart only the user's own account fails, since a cancel that expires leaves orders for anybody to sweep.

Second reading: what is left also shows with honest users: a frozen leader let 20 orders expire, and 12 later transactions answered `out_of_work`. A new leader could doubt all that it inherits, but each election on a busy chain would then hold trades to `block_frames` a block. No fix was tried.
