# SQ9: a leader that was deposed during its takeover stayed leaderless

Status: fixed

**How it showed.** A node whose session opened just after another was elected answered `UNAVAILABLE` for good.

**Cause.** The router had one slot. The dead session took it from the link to the new leader, and then cleared it.

**Fix.** The router keeps all that are attached, and uses the newest.

**Test.** `TestASessionThatOpensTooLateLeavesTheLinkInPlace` in `relay`.

**Cost.** None.
