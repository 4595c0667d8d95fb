# GM76: a lagging liar spent its bond on a deposit
Status: fixed

**How it showed.** On a loaded machine, `verifier.TestDamageTakesAVerifierBackOnlyToAWaypoint` once waited in vain for a false root.

**Cause.** A liar makes a deposit when the chain seems idle. It looked for data only in the blocks on which it acted, and one that lags acts on few. This one had exactly one bond, so it could no longer stake.

**Fix.** It looks at every block. A liar that was made to act on only every 18th block failed that test in the same way before the fix, and passed after it.

**Wrong guess.** The verifier's log ended just after its scout went out, so that seemed to have stalled. It had nothing to report.
