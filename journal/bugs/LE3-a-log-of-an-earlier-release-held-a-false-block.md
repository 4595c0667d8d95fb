# LE3: a false block in an earlier release's consensus log stopped the node at every start
Status: fixed

Found by a developer, by reading.

**How it showed.** A log with [LG2](LG2-two-blocks-with-one-hash.md)'s twin, and the votes for the true block, made consensus panic as it replayed them. An upgrade did not help.

**Cause.** The gate checks what peers send, and a replay goes past it.

**Fix.** A start holds the log to the gate's rule. It drops the last part of a block that is not whole there or fails the check, unless this node has precommitted to that block.

**Tests.** `comet.TestALogWithAFalseBlockStopsNoValidator`, whose log the test writes, and `TestALogKeepsALastPartOnlyOfAWholeBlockThatIsSoundOrLocked`.

**Cost.** A start decodes the open height's blocks once more.

Second reading: read, and its tests pass. Real nodes that were killed in the middle of a height on release b792e2f, and started on this one, all went on. No real log with a false block was tried.
