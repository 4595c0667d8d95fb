# ER115: One stuck verifier halted the ledger without limit

Status: fixed

**How it showed.** A model tester, on 80eb7e1. After a long power cut, a keyless verifier came up with no route to the ledger. The validators made no block in 690 s. With it down too, they went on after 604 s.

**Cause.** Any answer from an earlier block counted as a replay under way, and renewed the wait.

**Fix.** Only a higher block than in that verifier's last answer does. The first fix asked for its highest yet, and a model tester showed that the ledger then went on during a replay that had begun again. One that is past the ledger still holds it, since that shows a loss.

**Cost.** A verifier that takes over 10 minutes to load a state counts as down meanwhile.

**Test.** `validator.TestAVerifierThatGetsNoFurtherHaltsTheLedgerNoLongerThanOneThatIsDown`.
