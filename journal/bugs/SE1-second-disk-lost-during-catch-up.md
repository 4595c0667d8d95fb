# SE1: a false `posted` when a second disk was lost while the first was catching up

Status: fixed

**How it showed.** A transaction is on two disks. One is wiped, and its node hears both peers. Before it has copied anything, the other is wiped.
The log kept its id, gave the ticket again, and the mark covered it. Wiping both together (OP5) already changed the id.

**Cause.** A node that waits to catch up lowers its floor when the peers' logs have become shorter. It stayed sure, though the word came from a peer that was not.

**Fix.** It is then no longer sure, so the next leader gives the log a new id.

**Test.** `TestClientsAreToldWhenTwoDisksAreLost`: `in turn` failed before, and `together` is OP5.

**Cost.** None seen.

Second reading: read with pledges and with a leader that is known; the random rounds of SQ2 checked each mark. Nothing found.
