# DK12: `status` called a node in doubt sound, and blamed a slow disk for a wait
Status: fixed

**How it showed.** Found by reading, and shown in tests. With a validator down, `quayside status --wait --node` passed a restarted node as soon as it voted. Restarting the next one then could halt the ledger until every validator was back.
And if the awaited validator answered `status` but its peers could not reach it, the advice was to look for a slow disk.

**Cause.** Only `/readyz` told of the doubt. The diagnosis knew the wait only when a validator was down.

**Fix.** A node's status has the doubt as its problem. The diagnosis names the validators that hear the fewest, and says what to do if a disk is lost for good.

**Tests.** `validator.TestANodeThatVotesAndIsStillInDoubtSaysSo` and `health.TestDiagnosisNamesTheFirstCause`.

**Cost.** `status` exits with 6 for two more blocks after such a restart.
