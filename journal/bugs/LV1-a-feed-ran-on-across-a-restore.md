# LV1: relays and feeds ran on across a restore, and kept voided payments

Status: fixed, within a stated limit

- **Found by** a lossy restore of a running cluster, with relays and `quayside payments` reading.
- **Showed:** payments 2 and 3 were lost with their blocks, and 10, 11 and 12 were made afterwards. The command printed 1, 2, 3 and 12, with no error. Both relays served all six under the old signing id, so clients that knew the new one could not use them.
- **Cause:** the header was chosen when a call arrived. A verifier that was starting had no id yet, waited up to 2 s, and then answered with none, which clients accept from earlier releases. A relay dials every 100 ms, so it met that moment.
  Also, a verifier with no block past the cut runs on through a restore, and kept its feeds open under the old id.
- **Fix:** the header is chosen when the answer begins. A read waits until the id is current, and a feed ends once it is not.
- **Tests:** `serve.TestAnAnswerNamesASigningIDThatTheNodeLearntDuringTheCall` and `verifier.TestAFeedEndsAtARestoreThatItsVerifierOutlives`. In a second run on the cluster, each open feed ended with `restored`.
- **Limit:** a transaction's number names no history. A new process that gives an old one, as in `payments --from`, is not told of a restore unless it compares signing ids. A relay's cursor has the id.
