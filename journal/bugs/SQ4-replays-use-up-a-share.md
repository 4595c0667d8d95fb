# SQ4: a stranger with no key had a chosen user refused under overload

Status: fixed

**How it showed.** A signature that can be read off the ledger was sent again and again. Its key was then the heaviest sender.

**Cause.** The gate charged a key for every good signature, spent ones included. They also proved the connection.

**Fix.** A signature counts against its key on its own connection at once, and on all once it gets a new ticket. Only new tickets prove a connection.

**Tests.** In `intake`: `TestReplaysCostTheirSenderAndNotTheSigner` and `TestAKeyHasOneShareOverAllItsConnections`.

**Cost.** Twice the counters are touched for each transaction.

**Rejected.** Charging at once and refunding later leaves the charge for what is in flight, which a stranger can keep high.
