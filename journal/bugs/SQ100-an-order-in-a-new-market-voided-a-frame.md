# SQ100: An order in a newly listed market voided a whole frame of others' payments

Status: fixed

**Found by** a model tester, on 80eb7e1.

**How it showed.** On a chain with turns, a market's listing waited behind over 128 forced transactions, and somebody placed an order in it.
The leader's frame was skipped as malformed, and its 100 payments were answered `POSTED` and never ran.

**Cause.** A marker asked for the whole inbox, and the preview ran all of it. A block places only its share, and the chunk goes ahead of
the rest. So the leader put the order in a turn for a market that did not exist yet.

**Fix.** A marker asks only for what the next block has room for. The inbox only moves forward, so those items are ahead of the chunk in
whichever block takes it. Holding back only listings would have closed this case, but left the preview wrong about deposits and cancels.

**Cost.** The inbox gets its share once for each time that a chunk takes to be posted. That is one block as a rule. Under overload it is up
to four, so an inbox that is over half full then backs up until its items fall due.

**Test.** `leader.TestAnOrderInAMarketWhoseListingWaitsVoidsNoPayment`.
