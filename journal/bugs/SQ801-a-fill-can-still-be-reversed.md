# SQ801: a provisional fill can still be reversed

Status: fixed in edition 4

**How it shows.** The feed resets, and the posted outcome stands. [SQ800](SQ800-a-near-deadline-reversed-fills.md) closed the ways that need only a deadline. These are left:

- A quote, or a switch, ends while a taker waits in a backlog of over a block, or through an outage.
- A stranger pays all its money to an account that is opened in the same block, and then takes. The preview sees the payment succeed, and the ledger does not.
- The leader believes a `cancel_after` until it is posted. So one from a key that was revoked in the same backlog can hide a switch that is about to trip, and so can a change of leader or a forced one. These three are argued, not run.

**Why it stays before edition 4.** The rules let nobody remove an order before its last block, and a leader cannot know where blocks will end. Edition 4 has [a clock](../clock.md), which leaves only the outage.

**Tests.** `leader.TestAQuoteThatEndsWhileABacklogWaitsReversesNoFill` and `leader.TestAPaymentToAnAccountThatIsNotPostedYetReversesNoFill` pass on the draft, and are expected to fail on edition 3.
