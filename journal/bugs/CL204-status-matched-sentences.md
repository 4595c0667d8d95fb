# CL204: `status` decided by matching nodes' sentences

Status: fixed

- **Found by** a model's review of 80eb7e1.
- **Showed:** in a test, a reworded alert left a stuck cluster `degraded`, and one that quoted another's words took its meaning. Borrowed history was shown as "old roots taken on trust".
- **Cause:** statuses had only sentences.
- **Fix:** verifiers and sequencers name each problem. `health/earlier.go` has the words of earlier releases, and is read only for a node that gives no name. A gateway gives none, and nothing but advice is read from its words.
- **Test:** `health.TestAnAlertCountsByItsNameWhateverItsWords`. `TestDiagnosisNamesTheFirstCause` has the earlier words.
- **Second reading:** `status` still matched ledger nodes' sentences. They now give a `cause`, and only an earlier release's words are read (`health.TestAHaltCountsByItsCauseWhateverItsWords`). A first draft forgot 0.3.0's words for a disputed restore, and named no node in the hold after a restore.
