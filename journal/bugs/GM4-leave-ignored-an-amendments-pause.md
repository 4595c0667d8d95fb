# GM4: `leave` did not know that an amendment closes the inbox

Status: fixed

**How it showed.** Found by reading. With the operator and its verifiers gone, an amendment's pause lasts until somebody backs the last roots. `leave` does that for an upgrade's pause and for a backlog.
In an amendment's pause it went straight to the closed inbox, and so could never finish.

**Fix.** It treats both pauses alike.

**Test.** `leave.TestEveryPauseClosesTheInbox`.

**Cost.** None.
