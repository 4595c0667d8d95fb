# VE20: a home of the last release forgot a false final root

Status: fixed

- **Showed:** on a chain of b792e2f, a false root became final, and then a true one. Upgraded verifiers raised no alarm and called later batches final, and `status` said "healthy". A tester of recent fixes found it.
- **Cause:** that release dropped its alarm at the next true root ([V2](V2-alarm-switched-off.md)). This one believed its checkpoint, and took a whole history to mean that every root had been found true.
- **Fix:** a node with no `on-trust` file compares the final and the true root of every stored batch before it serves. If history lacks any, the refill computes them all.
- **Not chosen:** leaving it all to the refill. That replays the chain, gives wrong answers meanwhile, and cannot work once the ledger has pruned.
- **Also:** `dispute show` said of a valid root after a false one that the verifier had not computed it, as the explorer had in [VE4](VE4-a-valid-root-shown-as-false.md).
- **Tests:** `verifier.TestAFalseRootThatTheFirstReleasesForgotRaisesTheAlarm`, `verifier.TestTrueRootsThatTheFirstReleasesComputedAreNotCheckedAgain`, and a row of `disputetext.TestReportSaysHowItStands`.
- **Cost:** the first start after the upgrade reads one record for each batch.
- **Second reading:** on real processes, the first case now raised the alarm on a verifier and a watcher, and `status` exited with 7. `dispute show` told the false root from the valid ones after it.
  No sound home of b792e2f raised one: after a dispute, after ten kills, from a snapshot, with history, state or checkpoints lost, with history damaged, or with 1,183 final batches.
  Homes with a whole history were not replayed. The changed tests only gained cases.
