# RU84: cancels do not go first after the sequencers were down, or the ledger halted

Status: open

**How it shows.** Every sequencer is down, or the ledger halts and goes on with no act. Quotes go stale meanwhile, and the first orders afterwards can take them ahead of their cancels.

**Why it stays.** The ledger queues the frame that lets cancels go first only after stops that its state shows, as in [RU81](RU81-a-forced-order-took-stranded-quotes.md). It has no clock, and blocks with no chunk look the same on an idle chain.

**Test.** `ledger.TestCancelsGoFirstAfterTheSequencersWereDown` is expected to fail. It posts a chunk after a long run of blocks with none. No test covers the halt.
