# LG-F: a peer filled the node's text log
Status: fixed

**How it showed.** Repeats of one double vote wrote 18 MiB in 5 s. Warnings were then limited, but each new connection still logged a line, with a name of the peer's choosing.

**Cause.** The roll call's log had no limit.

**Fix.** It has the same limit, and names a peer by its key.

**Tests.** `TestAPeerCannotFillTheLog`, `TestAPeerThatKeepsConnectingCannotFillTheLog`.

**Cost.** None.

Second reading: read only. Nothing found.
