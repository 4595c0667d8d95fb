# K11: a user who shares a forger's connection is served slowly

Status: open

**How it shows.** Behind a proxy that puts many users on one connection, one bad signature moves them all to the slow lane for 10 s.
On cores that are all busy, an overloaded cluster has also served only 75 to 90% of its capacity.

**Cause.** A connection is all that a node knows of a sender before it has checked a signature.

**Fix.** None has been tried.

**Test.** `TestAUserBehindAForgersProxyIsServedAsOthersAre` in `intake`, as a known bug. The share of capacity has none, since no test asserts speed.
