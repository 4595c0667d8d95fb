# H4: a false `posted` after the sequencers were restored

Status: fixed

- **How it showed.** A mark passed a ticket whose transfer was in no block.
- **Cause.** The restored log gave the ticket again under the same `log_id`.
- **Fix.** A leader that was not elected by nodes sure of their past changes the id.
- **Test.** `sequencer.TestAMarkNeverCoversATicketThatWasLost`. With the fix undone, the run finds the old id.
- **Cost.** The id also changes when two nodes restart together, and clients send again.
- **Other options, failed attempts and later readings:** [log-id](../log-id.md), [failed-before](../failed-before.md).
