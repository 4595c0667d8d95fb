# VE40: `GetChain` paired a new signing id with data from before the restore
Status: fixed

**How it showed.** By reading. A verifier that had heard of a restore, and not yet reached its block, named the new signing id beside its own catalog and fees. Those may be of dropped blocks, where a market's number meant another market.

**Fix.** It names the signing id of its own data, and answers `UNAVAILABLE` while it knows of a later one. `TestAVerifierShortOfARestoreDoesNotDescribeTheChain` failed before.

**Not chosen.** Naming the old id. A client would pin it, and then take the sequencers' for a second restore.

**Cost.** Clients use another verifier until this one has caught up.
