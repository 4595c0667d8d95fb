# V8: a false snapshot held up a starting verifier for minutes

Status: fixed

**How it showed.** A ledger state with 700,000 stakes took over two minutes to refuse, and the node could not be stopped meanwhile. A source could also trickle a snapshot for hours.

**Cause.** A state must be built before its hash can be checked, and each stake was inserted into a sorted list. Only silence had a deadline.

**Fix.** The list is sorted once. A source has 3 minutes in all, which doubles each time that it runs out.
On a long chain, an empty node also asks its sources again for a tenth of a window, before it settles for a replay from genesis.

**Tests.** `game.TestReadingAStateTakesNoLongerForTheOrderOfItsStakes`, `follow.TestASourceHasOneDeadlineWhichGrowsIfItWasTooShort` and `follow.TestAnEmptyNodeWaitsAWhileForASourceThatIsStarting`.

**Cost.** A snapshot that needs over 3 minutes fails at first. If the ledger still has block 1, the node then replays from there.
