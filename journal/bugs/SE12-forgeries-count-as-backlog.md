# SE12: bad signatures that waited for their check got everybody refused

Status: fixed

**How it showed.** On a chain with blocks of 500 signatures and an empty backlog, a known forger had 2,000 transactions waiting in the slow lane. A new user was refused as `OVERLOADED`.
That lane holds about 9,000, so a stranger with no key could do this wherever four blocks hold fewer.

**Cause.** The gate took all that waited in any lane for backlog to come.

**Fix.** What waits in the slow lane counts only against that lane.

**Test.** `TestWhatAForgerHasWaitingGetsNobodyElseRefused` in `intake`.

**Cost.** Good transactions in that lane reach the backlog unforeseen. The leader's own limits still bound it.
