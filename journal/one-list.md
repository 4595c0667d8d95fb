# One list of promises

At 80eb7e1 the checker and the manual each had a list. They used four ids for different promises, and a model reader found 191 more promises in the manual, and 31 contradictions.

[The checker's list](../promises/README.md) is the one that stayed, since the checker embeds it. The manual's page keeps the assumptions.

- New rows are numbered from 101, so a tester's P-POST-3 is POST-103. Nine only strengthened a row, and were joined to it: P-POST-2, 4 and 6 to POST-2, 5 and 7; P-READ-2 to READ-7; P-CLIENT-1 to CLIENT-1; P-OPS-17 to DATA-1; P-OPS-20 and 21 to STALL-2 and 3; P-OPS-22 to NODE-3.
- The audit and the checker both print ROOT-6, for different things. The row has both, so that no kept verdict changes its meaning.
- No scenario was added. The tests that new rows name were chosen by their names.

## The contradictions

The stronger statement is the promise. These were settled by reading, and none was staged. "Open" with no id has neither a known issue's row nor a test yet. Paths are under `internal/`.

| | the stronger statement | settlement |
| --- | --- | --- |
| 1 | Being up for the window is enough. | Kept from edition 3 under a short window, for a root's last window. Open: GM1, GM200. The page has the brief's words again. |
| 2 | A valid root is never removed. | Open: GM1. |
| 3 | Anyone watching can prove a lie. | It needs no leave, but a bond that cannot be pooled, on which the bounds rest. Open; the README gives the price. |
| 4 | Every dispute has a fixed bound. | Kept. The README gives each bound's conditions. Open: retrials (`core/dispute/game/retrial.go`) passed the 34 hours and 148 days of GAME-101. See [PR4](bugs/PR4-retrials-lengthen-disputes.md). |
| 5 | No crash or restart loses what is posted. | Kept: a declared loss of every disk is neither, and pruning keeps the state. Open: OP24, DK11. |
| 6 | What is accepted is posted. | Kept while sequencers lose one disk at a time. Past that a new `log_id` says so, and clients send again. |
| 7 | A verifier works from posted data alone. | Kept by `watch`, which has no lender. Open: `init` gives a cluster's verifiers lenders, and under a long window a keyless one judges no earlier root (`node/verifier/replica/early.go`). Also V2. |
| 8 | A 7-day window works. | Not run at volume, as the README says. Its withdrawals and backlog are stated limits. |
| 9 | What was only refused is never posted. | Kept by an honest operator. The page on signing now says so. |
| 10 | No promise needs a right clock. | Open: ER202, and the ledger waits if half of its clocks are wrong (`node/validator/comet/date.go`). See [PR3](bugs/PR3-wrong-clocks-halt-the-ledger.md). |
| 11 | Clients go on through a restore. | Open for one that loses blocks, where CLIENT-112 promises the opposite. Going on would hide undone payments. |
| 12 | Every release upgrades node by node, with its games. | Open for chains from before 0.2.0 (`core/ledger/act_move.go`, and [why](old-chains.md)). It is DATA-8. |
| 13 | The last release's commands go on working. | Open after the changelog's events: a released program cannot learn a new format. |
| 14 | 8 cores and 16 GB defend a chain. | Open: the largest state has grown (`core/genesis/room.go`). WATCH-4 names a check that exists. See [PR6](bugs/PR6-the-state-outgrows-its-memory.md). |
| 15 | A pause is 8 s, and rejoining 45 s. | Open: CN11, PC10. |
| 16 | The two lists agree. | There is one, with the stronger words. |
| 17 | An answer in 2 s, a heartbeat in 2.5 s, stale past 3 blocks. | Kept: `job.AnswerWithin`, `pulseEvery`, `replica.StaleBlocks`. The larger numbers are the judges' slack. |
| 18 | A waiting assertion outlasts 91 blocks of outage. | Kept: `game.TestAWaitingBackingOutlastsAnOutageThatTheClockAllows`. The throttle's page is mended. |
| 19 | A transaction is forced in within 30 blocks. | Kept once it is in the inbox, which no backlog closes from edition 3. Open: a decree closes it (`core/ledger/plan.go`), and GM113. See [PR2](bugs/PR2-an-upgrade-closes-the-inbox.md). |
| 20 | Leaving takes all, and needs no fee. | The exchange waives its fee, and the page now names the ledger's. Open: a balance of exactly the fee stays, or less once the waiver is used (`ops/leave/plan.go`). See [PR1](bugs/PR1-leave-keeps-one-fee.md). |
| 21 | A proof needs only the genesis. | Open: UP84, which both pages now tell of. |
| 22 | No second payment under another spelling, or of a changed row. | Open: CL20, PA115. Also a row with no journal and a new reference, or a new account and amount, which nothing tells from a new invoice. See [PR7](bugs/PR7-a-rewritten-row-is-paid-again.md). |
| 23 | Cancels go first after any outage. | Open: RU84, SQ200, and any outage of under 10 s or 5 blocks. See [PR5](bugs/PR5-no-hold-after-a-short-outage.md). |
| 24 | The operator is never trusted for money. | Kept by its nodes. The app's host supplies the program that holds the key, which the assumptions now say. |
| 25 | Only an inbox item goes ahead. | Open: so can the operator's own transactions, which move only fees, and chunks under a stolen posting key. |
| 26 | A true stake comes back whole. | Kept if it plays on time and does not throttle. ROOT-6 and BRAKE-2 promise those two charges, without which delay would be free. |
| 27 | Any withdrawal can be sold, for good. | Open: GM91. The page now tells of that, and of a restore. |
| 28 | A feed fails only on a bad request or lost history. | CLIENT-112 makes it fail on a restore too. The page is mended. |
| 29 | The schemas say what the pages do. | The product follows the pages. Three comments in `proto/` were out of date, and are mended. |
| 30 | A turn changes no outcome. | Fixed since: only unposted credits were allowed for, and not an unposted cancel (`core/exchange/unposted`). See [PR8](bugs/PR8-an-expired-cancel-spoils-a-turn.md). |
| 31 | The stated memory holds any state that fees can buy. | Open: `WorstCells` leaves out what passes a full outbox (`core/genesis/room.go`). The README and the page on sizing give the conditions. See [PR6](bugs/PR6-the-state-outgrows-its-memory.md). |
