# LE440: with short blocks, busy machines lost round after round

Status: fixed

**How it showed.** The checker of the promises saw posting stop for 10 to 46 s with one validator struck or none, always on crowded cores and with blocks of 100 or 200 ms. It was put down to starving.

**Cause.** A build that logs each step of consensus ran `faults` on two shared cores: 904 blocks took 331 extra rounds. No node waited long for anything. Each round ended just before its proposal came.
A proposal leaves only after the proposer has synced its log and its record of votes several times, and signed its own prevote. That took up to 0.6 s. The wait began at 200 ms, grew by 100 ms a round, and began anew at each height.
So a delay of d seconds cost 10 d rounds, each longer than d, and the pause grew with its square.

The longest gap of that run, 7 s, had another cause: the checker struck a second validator while the first was still catching up ([PC10](PC10-slow-catching-up.md)).

**Fix.** The waits grow by at least what they do with 2 s blocks: a second for the proposal, and 100 ms for votes. Nothing changes at the default block time.

| five real nodes, 200 ms blocks, every sync 250 ms late, side by side for 2 minutes, once | blocks | longest gap | its rounds |
| --- | --- | --- | --- |
| before | 2 | 65 s | 18 |
| after | 10 | 17 s | 4 |

**Cost.** With short blocks, a silent liar that proposes in a later round holds it for a second or more.

**A limit.** One round takes over a dozen syncs in a row, 3.7 s in that run. No timeout mends that, and NODE-2 is for one node at fault.

**Test.** `comet.TestProposersOnBusyMachinesPauseAFastLedgerForUnderEightSeconds` failed before.

Second reading: five real nodes with 500 ms blocks, two of them with the old waits of 80eb7e1, went on with each killed and paused in turn on busy cores.
