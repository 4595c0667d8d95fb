# OP20: a node that met the rules' switch on b792e2f might never start again

Status: fixed

**How it showed.** Found by a tester of the operator's tools. A ledger node and a verifier were left on b792e2f over an upgrade of the rules. With this release they exited at every start:
"the ledger state does not match the validators' hash of it". The verifier blamed the ledger, and said to delete `data/`.

**Cause.** b792e2f stops only after the block that switches images. In that block it queues one bare frame, where this release queues the whole move.
If a checkpoint was due there, it saved that wrong state. For a ledger node on a quiet chain, any `--at` that is a multiple of 100 did it.

**Fix.** `ledger.Unmarshal`, through which every role loads, replaces that frame with the move. No true state of a later edition has a bare frame, and nothing else differs.
The next block's header checks the result, as it does any state. No peer is needed, so it works if every node was late.

b792e2f can meet no other switch. An upgrade to its own image queues the same frame in both releases, and it cannot decode an amendment, so it stops before that block.

So that this release does not leave the same trap, a follower stops without saving at a switch to an image that it lacks. A ledger node already saved a state only after the next block.
A follower, and a ledger node that is catching up, name the missing image and not the hash. A verifier's message for a true mismatch gives both causes, and says to keep `data/`.

**Test.** `ledger.TestAStateThatTheFirstReleasesSavedAtTheSwitchIsMended` and `follow.TestNothingIsSavedAtASwitchToAnImageThatThisBuildLacks`.

**Cost.** None. b792e2f's own advice to delete `data/` cannot be changed, so the guide contradicts it.

Second reading: on devnets founded by b792e2f, with each node a process. The first case passed twice, with the switch on a ledger node's checkpoint and on a verifier's.
So did three runs in which all ten nodes were late, one of them under load: after the release and a kill of every node, all posted transactions were there, and a new verifier agreed from genesis.
No run put the switch on a sequencer's checkpoint on purpose, and the stop at an image that this release lacks was only read.
