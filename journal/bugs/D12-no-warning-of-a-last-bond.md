# D12: a challenger with one bond got no warning that it could not stake again

Status: fixed

**How it showed.** After a lost clock or a debt for braking, a stake comes back short of a bond. The node said so only once it had failed to back a root.

**Cause.** Every stake is one bond, and must be: cheaper ones could crowd out an honest backing. Nothing looked at what the key had left.

**Fix.** The alert `no_spare_bond` names the sum and the address, or the `stake` setting if that is the cause, for as long as a staked key has no second bond. The rules are unchanged.

**Test.** `verifier.TestAChallengerWithNoSecondBondSaysSo`.

**Cost.** A challenger with one bond always has this alert. No Prometheus rule pages for it, since one bond is enough to win.

Second reading: the alert made `status --wait` exit with 6 for good, which stopped a rolling upgrade. It is now shown and does not degrade the cluster (`health.TestDiagnosisNamesTheFirstCause`).
