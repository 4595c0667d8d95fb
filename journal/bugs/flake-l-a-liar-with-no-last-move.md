# Flake l: a test's liar was dealt a last move that it could not make

Status: fixed

- **How it showed.** `TestARebuiltVerifierStakesAgain` waited 90 s for its liar to lose by a proof, once in a run of CI, and at the first try on four crowded cores.
- **Cause.** The test. Its liar and a verifier raced to back batch 1. Of two stakes, the first to back splits first, and the other makes the last move, with a proof. The liar's hashes are made up and have no proof. So when the verifier won the race, the liar lost by its clock.
- **Why the liar was late.** A ledger node serves a block before it has run it. A backing sent at once on seeing the seal can be refused as `batch_not_open`, and goes again a block later. The test threw that refusal away.
- **A wrong guess.** That the liar was too slow for its clock. It made its three splits in time.
- **Fix.** The verifier may back only once the liar has. The test fails at once on any other seat or defeat, and logs refusals. It waits for the second bond, where it had allowed three batches for it.
- **Its twin.** `TestOneCommandMovesTheFirstReleasesChainsWithTheirDataWhole` sends two stakes, and counted on their landing together. It was not seen to fail. It now expects of each stake the defeat that its seat brings, and at least one proof.
- **Test.** 20 of 20 runs passed on four cores with a load average of 40. With [N2](N2-rebuilt-challenger.md)'s fix undone, it fails.
