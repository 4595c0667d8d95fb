# ER251: Under a long window, a recent state is taken on a verifier's word

Status: open

**How it showed.** By reading, and then in a test, in which a snapshot with a raised balance was accepted. It is what [ER200](ER200-a-purchase-rested-on-a-lenders-word.md) left.

**Cause.** No final root covers a recent state. An emptied sequencer, or a verifier with no key, only asks its other listed verifiers for dissent, and silence counts as none. Borrowed history is also served before the refill has checked it.

**Weighed, and not built.** Always starting from the final state, which means replaying 8 days before the node serves.
Asking for a second verifier's assent: one that is down would then cost a replaced node those 8 days' replay, and two liars would still pass. Taking only the end of a period whose one live root has stood for a day:
that rests on the ledger, and is the fix left to try. It needs a new kind of export, and one or two days' replay at each start.

**Test.** `verifier.TestUnderALongWindowALendersFalseStateIsRefused` is expected to fail.
