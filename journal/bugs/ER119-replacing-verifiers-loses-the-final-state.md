# ER119: Under a long window, replacing every verifier leaves no final state to start from

Status: open

**How it showed.** A model tester, on 80eb7e1. Each emptied verifier started from its lender's recent image, and `status` said `healthy`. After the last, nobody could prove a balance or get a snapshot. On a pruned ledger an emptied challenger could then not start.

**Cause.** A verifier that starts early never fetches the final state, and challengers, which have it, serve none.

**What is left to try.** No fix has been tried. Let challengers serve snapshots to the cluster's own nodes, and start early only while another verifier has a final state.

**Test.** `verifier.TestAVerifierThatStartedEarlyComesToHaveTheFinalState`, expected to fail.
