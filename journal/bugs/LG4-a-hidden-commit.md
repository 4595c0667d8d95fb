# LG4: one report kept a restarted validator from voting, and the ledger halted
Status: fixed

**How it showed.** A faulty validator kept its precommit to itself, so that it alone had a commit. It showed that to a validator that had just restarted, and left.

**Cause.** A node that has started votes only once it has every block that it has seen proof of. Nobody had decided this one, and the rest needed its vote.

**Fix.** [That of LG-A](LG-A-two-precommits.md): the node passes the commit on, and those that hold the block decide it.

**Test.** `TestACommitShownOnlyToARestartedValidatorHaltsNothing`.

**Cost.** None.

**Not taken.** Giving the commit only to the node's own consensus. That fails if the faulty validator has precommitted nil to the rest.

Second reading: read against the guard that doubts every start. Nodes that may not sign yet still decide a reported commit, and a higher tip only raises the fence. Nothing found.
