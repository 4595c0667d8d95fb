# LE250: after lost consensus logs, votes of a later round reached nobody

Status: fixed

- **Found by:** `TestALedgerThatHasLostADecidedBlockGoesOnAfterAnAct`, once, on a busy machine.
- **Showed:** All five validators had lost their last block and their consensus logs. The ledger stood for ten minutes, and `status` blamed a slow disk or link. It should have said that the block was lost, and named the act.
- **Cause:** A validator that starts gives its last vote to its own consensus, and left the rest to gossip. Gossip carries only votes of the peer's round. With no log each was back in round 0, so a block that a later round had decided was never seen to be decided. The failed run kept no record of its round; the engine's test hangs in the same way.
- **Fix:** The last vote of a later round is sent to every peer at the start.
- **Test:** `comet.TestValidatorsThatLostABlockAndTheirLogsLearnThatALaterRoundDecidedIt`, which hung without it.
- **Cost:** One message to each peer, at such a start.
- **Wrong guess:** That the test had killed the validators after precommits for no block. Its check of their records rules that out.

Second reading, of the code alone: nothing new was found.
