# ER200: A verifier vouched for purchases from a state on its lender's word

Status: fixed

**How it showed.** By reading, and then in a test. Under a long window, a verifier that had started from a lender's recent state answered `CheckPurchase`. A false lender could have had a provider buy withdrawals that never were.

**Cause.** The call asked only whether the node was ready.

**Fix.** It is refused until that state is final.

**Cost.** For up to 8 days a provider needs another verifier. [ER119](ER119-replacing-verifiers-loses-the-final-state.md)'s fix leaves one.

**Not changed.** Plain reads and a sequencer's state still rest on the cluster's own verifiers, as the manual says. Proving them means replaying 8 days first.

**Test.** `verifier.TestAVerifierThatStartedEarlyVouchesForNoPurchaseAndLeavesTheNextAFinalState`.

Second reading: by reading, the refusal holds. What was not changed is now [ER251](ER251-a-recent-state-is-taken-on-trust.md).
