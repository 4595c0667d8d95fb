# Flake (a): a ledger node wrote to its folder after it had unlocked it
Status: fixed

**How it showed.** CI failed with `blocks/chunks/0: directory not empty`, as a test removed the folder of a node that had stopped.

**Cause.** Three writers outlived `Run`:

| writer | why |
| --- | --- |
| an upload's handler | `http.Server.Close` does not wait for handlers |
| the signer, on a peer's reminder | CometBFT's switch does not wait for `Receive` |
| CometBFT's log | if replay fails at a start, nothing stops it. Its goroutine opens the log every 5 s, and panics once the folder is gone |

**Fix.** The port waits for its handlers, and the signer is closed. A failed start now stops the log and waits for it. The chunk store has no goroutine of its own: its writers are handlers, consensus and the node's tasks, and `Run` waits for each.

**Tests.** `serve.TestNoHandlerOutlivesRun`, `comet.TestAClosedSignerLeavesItsFileAlone` and `TestAFailedStartLeavesNoLogAtWork`.
Under uploads on a crowded machine, the folder changed after none of 302 stops.

**Cost.** The log is reached by reflection, which is one more of the package's tested assumptions.

Second reading: read, and ran the ledger node's tests under the race detector. Found nothing.
