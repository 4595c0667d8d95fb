# CL102: A feed that fell behind never caught up

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** after a cut of minutes at 40,000 operations a second, all three clients gave the old book for ever. Python's and TypeScript's other feeds fell further behind at 6,000.
- **Cause:** `stale` spoke of the message, and clients took it to speak of the node. They hung up while the node gathered, or after every message.
- **Fix:** a feed's freshness also has `reader_behind`. All three clients stay with a current node, give a stale one 3 s while it has news, and start their backoff afresh on progress.
- **Cost:** one field. Python and TypeScript stay up to 3 s longer with a lagging node. A book still cannot catch up from verifiers of 0.3.0.
- **Tests:** the shared cases with `gathers` and `backlog`; `verifier.TestAFeedTellsAReaderThatIsBehindFromANodeThatIs`.
