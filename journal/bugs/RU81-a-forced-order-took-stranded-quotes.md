# RU81: a forced order took the quotes that a backlog had stranded

Status: fixed

- **How it showed.** By reading. In a backlog sequencers refuse every cancel, but the inbox stays open. An order that was forced then traded with stale quotes, and at the backlog's end it was ahead of the frame that lets cancels go first.
  A liar can cause a backlog.
- **Cause.** The ledger queued its frame only when the backlog ended.
- **Fix.** During a backlog it also queues one before a block's first forced order or replacement. The order then answers `reopening` if it would trade.
- **Test.** `ledger.TestAForcedOrderCannotTakeTheQuotesThatABacklogHasStranded`.
- **Cost.** Nobody trades during a backlog. Forced cancels and withdrawals go on.
- **Rejected.** One frame at the start cannot name the end. One every 30 blocks would add batches to decide for as long as the dispute lasts.
- **Not covered.** A ledger that halts and goes on with no act, and sequencers that are down. The ledger's state has no clock, and no view of them.

**Second reading,** on real processes of 86ce690. In a backlog, a forced `replace` answered `reopening`. So did a forced order after every validator had restarted, and another after a restore. Trade began 60 blocks or so after the backlog ended.
