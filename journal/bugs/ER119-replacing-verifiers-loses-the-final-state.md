# ER119: Under a long window, replacing every verifier leaves no final state to start from

Status: fixed

**How it showed.** A model tester, on 80eb7e1. Each emptied verifier started from its lender's recent image, and `status` said `healthy`. After the last, nobody could prove a balance or get a snapshot. On a pruned ledger an emptied challenger could then not start.

**Cause.** A verifier that starts early never fetches the final state, and challengers, which have it, serve none.

**Fix.** Under a long window every ledger node that lists verifiers keeps [a snapshot](ER112-a-deep-rollback-of-a-pruned-ledger.md) of the final state. A verifier whose lenders have all started early starts from that, or from block 1 on a chain under four windows old. With neither it starts early, which is then the quickest way to a final state. On a pruned ledger a challenger starts from that snapshot too.

**Weighed, and not built.** Letting challengers serve snapshots. A verifier with no key cannot be told from a stranger, so anybody could have made a challenger copy its state.

**Cost.** The last verifier to be replaced replays a window before it serves. Each ledger node fetches a snapshot once a period.

**Test.** `verifier.TestAVerifierThatStartedEarlyVouchesForNoPurchaseAndLeavesTheNextAFinalState`. It replaces one that asked the early verifier itself for a proof.

Second reading: the new test asks less of the early verifier, which still proves no balance until its state is final. It is as strict about the next one, but covers only its replay from block 1, and not a start from a ledger node's snapshot.
