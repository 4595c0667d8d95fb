# The closing checks

Twice, a reader who wrote none of the system listed its promises, ran it under load and faults, and judged what clients sent and got back.
No finished run lost a posted transaction, made a false root final, gave a wrong read or paid wrongly. **The retry storm still fails** on one 8-core machine.
Commands are in [commands.txt](closing-check/commands.txt). "Passed" means exit code 0, and rates are those offered.

## What was promised, and what judges it

[The promises page](../docs/watchers/promises.md) has the ids.

| promise | from | judged by |
| --- | --- | --- |
| What is reported posted is in a block, through any crash | brief | the audit: POST-1 |
| No invalid root is final, and no valid one is removed | brief | ROOT-1 and ROOT-2, against a clean replay |
| A dispute ends in a fixed number of blocks | brief | ROOT-3. With few stakes it demands a window and a duel; with many, the bound of the genesis, 30,331 blocks |
| Reads are a gap-free prefix; overload is refused, never dropped | brief | READ-1, READ-2, POST-4, and the load's count of requests left unaccounted |
| Payouts need a final root, and never exceed deposits | brief | PAY-1, PAY-2 |
| Tickets, resends, the provisional feed, books, proofs, the inbox, stakes, forgeries | docs | the audit's other 16 rows |
| All of these hold through gateways, beside two lying validators of seven, and past an operator's bad frames | gateways, promises | the same rows, under those faults |
| Named chunks outlast withholding, rivals and lost disks | data | POST-1 and BASE-1 under those faults. Nothing reads a validator's disk to see that its receipt was true |
| Nodes rejoin; one fault of each role stops service for at most 8 s; 90% is served under overload | promises | `chaos` itself, not the record |
| Strangers cannot exhaust a node; a crowd gets answers within 2 s | client limits, sequencer | `flood` and `storm` themselves |
| A verifier's lag stays bounded under a hostile operator | brake | `gamesim` and `bench drill` |
| Supply, escrow and reserves add up | ledger rules | not the audit. The load checks them once, at its end, with the ledger's own code |
| The log keeps its id through single restarts | sequencer | a count in `chaos`, skipped with `--upgrade-from` |
| A block keeps to its caps | promises | BASE-2, for slots, bytes and frames. Signatures, work and the floor are left to the ledger's own code |
| Old data opens; clients send through upgrades | operating | the runs that begin on b792e2f |
| A file's row is paid once | commands | `jobs.TestJobs`, and statements after real payments |

## The second check

Each run had all its nodes and clients on one machine. A *quiet* one was an 8-core AMD EPYC virtual machine with 32 GB. The *busy* one had 32 cores,
and a load average of 30 to 480 from other work. No run was repeated. In `chaos` the load gives up on what is refused throughout an outage, and no run left a request unaccounted.

| run | commit | seed | machine | what | a second | result |
| --- | --- | --- | --- | --- | --- | --- |
| 14 | 5ba2f81 | 92001 | quiet | each lie of two validators of seven, bad frames, all together, then a forced exit | 10,000 | passed; 1.6 million transactions, with no refusal |
| 15 | 5ba2f81 | 92010 | busy | those cheats beside killed and wiped sequencers and verifiers, through gateways | 10,000 | passed; 1.6 million |
| 16 | 5ba2f81 | 92004 | quiet | ten drawn rounds, then a forced exit | 40,000 | passed; 7.7 million |
| 17 | 5ba2f81 | 92007 | busy | ten drawn rounds with gateways, then a forced exit | 20,000 | passed, with all 26 rows exercised; 5.7 million |
| 18 | 5ba2f81 | 92011 | busy | old and wiped disks, `kill-in-duel`, lost quorums, rival and withheld chunks, then a censoring operator | 20,000 | passed, with all 26 rows; 3.9 million |
| 19 | 5ba2f81 | 92006 | busy | a rolling upgrade from b792e2f through eight drawn rounds, then a forced exit | 10,000 | passed, with all 26 rows; 1.6 million |
| 20 | 5ba2f81 | 92008 | busy | hot skew, 200 false roots, three kills | 40,000 | passed; all removed in 300 blocks; 4.8 million, with no refusal |
| 21 | 5ba2f81 | 92002 | quiet | overload at the real caps, three kills | 600,000 | passed, [slowly](#overload-at-the-real-caps) |
| 22 | a988c4f | 92014 | quiet | the same with no kill, judged by the load alone | 600,000 | passed, slowly |
| 23 | 5ba2f81 | 9131 | quiet | `flood`, on the seed that had [failed on the busy machine](failed-before.md) | 5,000 | passed; no refusal; 612,366 connections added up to 628 MiB |
| 24 | a988c4f | 9106 | quiet | `flood`, with a million accounts and 2 s blocks | 40,000 | passed; 12.6 million, none given up; 2.0 million connections added up to 1,262 MiB |
| 25 | a988c4f | 92013 | quiet | [power loss on every node at once](#power-loss-on-every-node) | 40,000 | the audit found 22 rows held and none broken; 2.4 million |
| 26 | a988c4f | 91016 | quiet | the storm, while run 24 waited for its last window | 1,000 | **failed:** 16.20% of attempts took over 2 s, where 1% may. No election, none unanswered, all served after 11.2 s, and no promise of the audit broken |
| 27 | f992694 | 92012 | busy | gateways, all cheats, wiped disks, `kill-all`, overload, `kill-in-duel` | 20,000 | **failed,** [for want of a duel](#a-liar-that-came-too-late). The audit held 25 rows on 4.6 million |

The binary was replaced by a988c4f's during run 16, so nodes that restarted may have run that one.

### Overload at the real caps

The processors were the limit, and not the ledger. In run 21, 17.5 of 28.8 million requests were posted and the rest refused. None was dropped, and none that was only refused was posted.
But it was not quick: a receipt took up to 40 s from when its request was due, 3.2 million attempts ended `unknown` and had to be sent again, and the killed leader took 46 s to rejoin.
The load shared the nodes' eight cores, so we cannot say how much of that waiting was its own. With no kill, in run 22, 20.8 million were posted, a receipt took up to 21 s, and 558,471 attempts still ended `unknown`.
We did not find why. Each was settled by sending it again.

### Power loss on every node

Five validators, three sequencers and two verifiers lost power together, and with it their unsynced writes, under `chaos --attach`. The clients died too, but their record lay on a disk that kept everything.
For this run [the tool was changed](closing-check/commands.txt) to write each call as it ended, and to judge a record that was cut short. The nodes ran the usual binary.
They were healthy 10 s after their restart. Every recorded acceptance was posted, the four false roots of before the loss were removed, and 1,626 payouts were right. The log took a new id, as documented.

### A liar that came too late

In run 27 `kill-in-duel` waited two minutes for a duel, and the run gave up before its last round and its forced exit. The blocks show that no liar staked after block 201, so the verifier had nothing to play.
A liar picks a batch up to half a window old, replays the chain from genesis, and ends in silence if that batch is final by then. Here it had under 35 s for 3 million transactions on a busy machine. That is the likely cause, and it is not mended.
So a gang may miss its batch in any long run with a short window, and only `kill-in-duel` and `flood` notice. Runs 14 to 19 each decided 3 to 25 false roots.

### A file paid twice

A file that a spreadsheet had mangled (`MÃ¤rz`) was paid, and then its clean copy was paid again. Only the other order had been fixed. With 5ed99c7, each row was paid once on a live chain.

### Fault tests changed since 4396da8

| test | verdict |
| --- | --- |
| the storm | The same clients, pace, seeds and four limits. On separate machines it claims less, since the clients no longer take the nodes' cores. The form on one machine is kept, and fails. |
| `TestTheBrakeBoundsTheLag` | It had dropped its three hardest rows, and they are back. **Looser,** since the brake now begins later: four old rows lag 33, 71, 128 and 116 blocks, where 20, 50, 100 and 100 were allowed. The verifier wins in all. |
| `TestAVerifierThatHasNeverStakedBrakesUntilItHasCaughtUp` | It had come to allow a lapse before a renewal. Mended. |
| `TestOnlyATrueGapIsRefused`, `TestOneKeyThroughThreeStreams` | They had come to excuse anything after an election, the first for 20 tries. Mended: the old assertions, with a Raft timeout of 3 s. |
| the three tests in `replication/screen_test.go`, `TestABlockAtTheByteCapPassesInRoundZero` | The same assertions, with **longer timeouts.** They judge logs and sizes, not speed. |
| `TestTheLogKeepsItsIDThroughRestartsInTurn` | It now waits until every node knows the id, so it no longer covers a wipe in a chain's first moments. Otherwise as strict. |
| the audit's ROOT-3 | The same formula. The longer clock raises its bounds, to 620 and 30,331 blocks. |
| the audit's excuses for cheats | Sound. They cover only chunks and nodes that are named beforehand, and the frames still go through the model. |
| blanked signatures and ids; asking again for outcomes' names | As strict. The audit never read what is blanked. |
| the load's choice of the next gateway | An **easier** workload, and the one that both real clients make. |
| `TestWrongMarksCannotWasteMoreThanTheirShare` | Rewritten for a new design. With unlimited credit it fails by eight times. It does not notice if only `inDebt` is removed. |
| `TestManyCoresGiveTheResultOfOne`, `flood`, `FuzzRecord`, `TestProductionGame`, `bench dispute` | Stricter: a root after every wave, a whole duel, a block's bytes, every row of 200 by default, and every liar must get in. |
| stalled history, the late resend on a ledger that prunes, the thin link, the heaviest frames, the tests of overload | As strict, by their diffs. The thin link's was eased and then put back. The limits of overload were not changed. |

## The first check

Each run had one 8-core Zen 5 virtual machine with 32 GB, shared by its nodes and clients.

| run | commit | seed | what | a second | result |
| --- | --- | --- | --- | --- | --- |
| 1 | 886a47c | 91001 | gateways, the three data faults, a pause, a wiped verifier, a split ledger | 20,000 | passed; 1.9 million transactions. The load ended before its last round, `kill-all` |
| 2 | 30f63a3 | 91011 | the same kinds, `kill-all`, `kill-gateways`, old disks, a cut leader | 20,000 | passed; 3.5 million |
| 3 | 30f63a3 | 91012 | ten drawn rounds, then a censoring operator | 30,000 | passed, with all 26 rows exercised; 7.2 million |
| 4 | 30f63a3 | 91013 | `flood`, and `overload` twice | 5,000 | passed. 274,322 connections added at most 476 MiB; overload served 99.1% and 99.3% |
| 5 | 30f63a3 | 91014 | 200 false roots, full blocks, two of seven validators censoring, the verifier killed and wiped | 10,000 | passed; all removed, in 300 blocks. Judged by the benchmark's referee, not the audit |
| 6 | 30f63a3 | 91015 | hot skew, 2 s blocks, a million accounts, three kills | 40,000 | passed; 9.6 million, no refusal. It ended before any root was final |
| 7 | 3b3d1db | 91018 | 200 false roots, gateways, three kills, audited | 20,000 | passed; all removed, in 300 blocks; no refusal |
| 8 | a2f66a6 | 91021 | wiped, old, damaged and full disks, `kill-in-duel`, a forgetful quorum, every sequencer killed, then a forced exit | 40,000 | passed, with all 26 rows; 6.1 million |
| 9 | f9c7678 | 91022 | ten drawn rounds, with gateways | 30,000 | passed; 6.3 million |
| 10 | a2f66a6 | 91020 | a rolling upgrade from b792e2f through eight drawn rounds, then a forced exit | 20,000 | passed, with all 26 rows; 3.2 million. The log took a second id, which this mode does not judge |
| 11 | 30f63a3 | 91017 | [a chain that b792e2f founded](closing-check/upgrade.sh): a reserve, decrees for the open game, edition 1 and the new caps, and three kills in each pause | 10,000 | passed; 3.2 million, with one log id. Each of the two pauses took 46 s, one window |
| 12 | f9c7678 and the fix below | 91019 | the drill: an operator fills blocks with hostile work and forged frames, and backs a false root beside 200 liars; the verifier is killed | full blocks | passed; all 201 removed, in 300 blocks; at most 25 blocks behind |
| 13 | e4afd99 | 91023 | on the last code: gateways, the data faults, halts, partitions, wiped and old disks, `kill-all`, then a forced exit | 20,000 | passed, with all 26 rows; 2.8 million |

`gamesim`'s `ProductionGame` and `RankedGame` also passed with `-large`, at 30f63a3.

At 168254c, `chaos --attach --seed 9070 --accounts 300000 --rate 40000 --duration 2m` ran with each node on its own machine. The leader, a validator, a verifier with a false root pending,
and the next leader lost power in turn. Of 4.8 million requests none was refused or unaccounted, p99 to `posted` was 1.12 s, and the audit found 24 promises held and none broken.

### The storm

It allows no election, no attempt without an answer, 1% of attempts over 2 s, and 20 s to serve every client again. Each row is one run of 10,000 clients, and each fails.

| seed | load | commit | links between nodes | terms lost | over 2 s | no answer | all served after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 91016 | 1,000 | 30f63a3 | proxied, as the tool has them | 6 | 20.75% | 0 | 12.0 s |
| 91016 | 1,000 | 30f63a3 | direct | 0 | 24.30% | 1 | 10.5 s |
| 91016 | 1,000 | e4afd99, with refusals held back | proxied | 3 | 7.46% | 0 | 10.6 s |
| 91016 | 1,000 | e4afd99 | direct | 0 | 1.80% | 0 | 11.2 s |
| 91003 | 20,000 | 886a47c | proxied | 42 | | | never, in 2 minutes |
| 91003 | 20,000 | e4afd99 | proxied | 61 | | | never, in 2 minutes |
| 91003 | 20,000 | e4afd99 | direct | 0 | 19.60% | 24,201 | 52.9 s |

The proxies ran in the clients' process, so heartbeats waited behind handshakes. Both proxied runs of seed 91003 gave up with work still waiting, and their audits called POST-2, POST-5 and POST-7 broken, and the first also POST-6.
[A later run restarted the nodes,](storm.md#the-tools-share-and-the-nodes) and found nothing lost.

### Faults in the tools

| fault | cause | now |
| --- | --- | --- |
| `chaos --upgrade-from` could not start (seed 91002) | it wrote this release's settings for the old binary | the old release founds the chain; run 10 |
| the audit called BASE-2 broken under 200 liars | it counted each move of a bundle as a transaction | it measures the signed block, against the limits in force; run 7 |
| `bench drill` refused to start (seed 91019) | with few accounts its verifier was ready before it reported any money | it waits ten blocks; run 12 |
| the first try at run 11 (seed 91004) could not send | the script used the new client on old nodes, which it refuses by design | the script follows the changelog's order |

### Fault tests changed before it

| test | verdict |
| --- | --- |
| `excuseUnsent`, in the test of emptied validators | It also excused signatures in blocks that a surviving disk held. It now excuses only later ones, which no program could know of. |
| log ids in `load` | As strict: a second id fails it by default. |
| log ids in `chaos` | A new id for each rival chunk that is posted is sound: the manual promises it, and rivals are counted from the ledger. **Weaker:** only the total is judged, and neither `audit` alone nor an upgrade run judges it. Tickets are still held to one series. |
| `TestAGangOfEveryStyleLoses` | **Weaker.** It asks for a loss of 13 bonds among 37 stakes, where three runs lost 17.2 to 19.7. The old one asked for three quarters of what was staked. ROOT-6 judges each stake. |
| the verifier's `TestDamageToAnyFileIsMended` | More files, and whole answers compared, but **weaker** in reading every 31st transaction. Reading all passed once, in 340 s, which is too slow to keep. |
| `TestWipedNodeCatchesUpAndLeads` | **Weaker:** it no longer asserts how the node got its state. |
| `chaos --upgrade-from` | **Weaker:** roles move in the documented order, not in any. A new client cannot read old nodes. |
| `requireSame`, `requireWhole`, `clog`, `wantUnposted`, `settleLimit`, the brake's two conditions, absent proposers, snapshots, imports, the other tests of damage, lies, alerts and `pay` | As strict, by their diffs. |

Not reviewed: the exchange's tests on edition 1, the heavy frames and room tests, the validators' allowance tests, the tests of waves and of `disputelog`, and the simulators' load and restart checks.

## Not covered by either

- The storm on separate machines, which passed [only in its author's runs](storm.md). The second check had no such machines, and did not run seed 91003 again.
- Power loss on all validators alone, or all sequencers alone, while clients go on. Reads and resends after run 25's restart.
- Slow disks, wrong clocks, and real links under these faults.
- Overload that reaches the ledger's real caps, over a million a second. `flood` at the real limit on connections: it narrows each port to 512.
- Whole blocks of bad frames under the audit. The drill and the decrees were not run again after runs 11 and 12.
- Hot skew with any fault but kills, since `chaos` has no `--skew`. Three million accounts, and loads of over ten minutes.
- A sequencer restarted in its replay from genesis after a stolen gateway key. That fix was only read.
- A forced exit or a kill in a duel on f992694, which run 27 did not reach, and any later commit.
