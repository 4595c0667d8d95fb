# RU84: cancels do not go first after the sequencers were down, or the ledger halted

Status: fixed in edition 3

**How it shows.** Every sequencer is down, or the ledger halts and goes on with no act. Quotes go stale meanwhile, and the first orders afterwards can take them ahead of their cancels.

**Cause.** The ledger queues the frame that lets cancels go first only after stops that its state shows, as in [RU81](RU81-a-forced-order-took-stranded-quotes.md).

**Fix.** The leader writes the time in the Raft log while it takes transactions. After a gap of 10 s, it or its successor posts `hold_trading` ahead of the first new transaction, and `resume_trading` 10 s later. Meanwhile it asks for no forced order from the inbox.

**Rejected.**

- *The ledger counts blocks with no chunk, or reads its headers' times.* An idle chain looks the same, so the first order after a quiet minute would be refused. Heartbeat chunks would mend that, at a sync on every validator for each.
  The ledger's frame would also go ahead of chunks that were accepted before the outage, and undo their provisional fills. Only the log knows where the gap is.
- *The sequencer refuses orders for a while.* A key's cancel would wait behind its refused order.
- *The hold covers forced orders.* The operator could then censor them for good.
- *The hold names its last block.* The preview would be wrong about orders near that block. Two operations have an exact place.

**Left.** A forced order that falls due during the outage or the hold trades, as it must with the operator gone. A forced cancel or a dead man's switch guards against that.

**Test.** `sequencer.TestCancelsGoFirstAfterAnOutage` has both outages on real nodes, with a forced order too, and an idle chain that must not hold. It replaces `ledger.TestCancelsGoFirstAfterTheSequencersWereDown`, which asked for the first rejected design.
`TestAForcedOrderThatFallsDueInAnOutageWaitsForCancels` is expected to fail.

**Second reading.** The test never showed that its forced order ran, and with no hold its two takers raced for one quote, so it failed at random. Each now has a quote, and all must be gone at the end. A fourth story changes the leader during the hold.

**Why the rest stays.** With every sequencer down, the ledger sees what it would if the operator had left or were censoring, and then a forced order must trade. A longer delay for orders than for cancels would
help only a maker who forces a cancel, and that one is served in turn already. In the failing test the maker sends nothing until the sequencers are back, so only a hold with no end would pass it.

**Fixed in edition 3.** That argument assumed that a forced order must be able to take, and leaving needs only cancels and withdrawals. A model tester showed the bug on 80eb7e1, and also with an order that was forced just before a backlog.
Now no forced order takes. Sparing those that a sequencer has marked lost: a marked order can still wait in the inbox when the outage begins, and the rules would need a new field in every frame to tell.
The cost is that a user whom the operator censors can offer, cancel and leave, but cannot take. The test now passes, as does `exchange.TestAForcedOrderRestsButNeverTakes`. Under edition 2 the bug stays, and the test's run there is expected to fail.

**Why no node or client protects edition 2.** The order runs with every sequencer down, its sender need not use our client, and a verifier that ran it otherwise would get a false root.
Validators could keep such orders out of their pools, but one proposer that does not is enough. So that needs every validator on this release, and then the decree for edition 3 can be made.
A maker's client could give every quote a last block, but an order that is good till cancelled would then not be. None of these was built.
