# CL252: An undone payment was called posted after a sequencer had told of the restore

Status: fixed

- **Found by** a model tester, on 45d645c.
- **Showed:** a client's next payment failed as restored, and `posted()` then succeeded for the one that the restore had undone.
- **Cause:** CL110's fix looked only at the verifiers' pin. In Python and TypeScript, a live feed with a cursor also raised before any pin
  had met the new id.
- **Fix:** any node's word of a restore fails the waits. A forced transaction still goes by the verifiers alone.
- **Cost:** a sequencer or relay that invents a restore makes that client call its transactions' fates unknown. Reads go on.
- **Tests:** `client.TestASequencerThatTellsOfARestoreTakesBackItsWord`, and its likes in Python and TypeScript. Python has one for a relay.
- **Not taken:** asking a verifier, which may not have seen the restore yet.
- **Second reading:** the code was read, and no fault found. It was not run.
