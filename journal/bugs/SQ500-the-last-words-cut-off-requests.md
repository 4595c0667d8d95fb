# SQ500: a stopped node's last words ended by cutting off requests

Status: fixed

- **Found by** the checker's `full-disks`, in two runs of two, which broke POST-4.
- **Showed:** a sequencer that had stopped for its disk closed requests with no answer, just before its exit. Nothing was lost.
- **Cause:** the server that says why a node has stopped had no drain, so it had [PC13](PC13-a-request-crosses-the-close.md)'s fault.
- **Fix:** it lingers and says farewell as a sequencer's does.
- **Cost:** such a node exits a few tenths of a second later, and at most 2 s.
- **Test:** `serve.TestARequestThatCrossesTheEndOfANodesLastWordsIsAnswered`.
