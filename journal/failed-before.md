# Each known fault, its test, and a third reading

A fault counts as fixed when a test fails without its fix, and somebody who did not write the fix has tried it as a user.
[The second reading](users-again.md) left rows untried, and nobody had shown that the tests fail. This entry does both.

## The tests

Most tests cannot be built at release b792e2f, since the packages moved and the rules gained an edition. So
[`undo.py`](failed-before/undo.py) puts each fault back, by a small edit that `go test -overlay` applies, and prints how the test fails.
Explorer tests get the release's own script and style. "Release" means that the fault was also seen on the released command, here or in the second reading.

| row | fault | test | undone by | it then | release |
| --- | --- | --- | --- | --- | --- |
| M1 | octal numbers | `cli.TestWholeNumbersAreDecimal` | base 0 | reads 34 for `00042` | yes |
| M2 | part of a file, from another folder | `jobs.TestJobs/one_file_in_two_folders`; `exchange.TestAReferenceIsPaidOnceByAnAccount` | no references; the rules take a repeat | pays 2,000 rows again; answers `ok` twice | yes |
| M3 | two keys, one file | `jobs.TestJobs/one_file_with_two_keys` | no references | pays 888 cents for 444 | yes |
| M4 | next month's file | `jobs.TestJobs/next_month` | never asking | says "2 of 2 rows are paid" | yes |
| M5 | equal amounts, new references | `jobs.TestJobs/next_month` | refusing any equal amount | refuses February | yes |
| M6 | a restored ledger | `jobs.TestAChainFromABackupIsPaidAgain` | trusting the journal | leaves the rows unpaid | yes |
| M7 | a changed payee | `payrun.TestTheChainDecidesWhatIsPaid` | no check of owners | takes the file | yes |
| M8 | stray quotes | `sheet.TestBadFilesNameTheRowAndCause` | no check of line ends in cells | takes the file | yes |
| M9 | another chain's node | `e2e.TestTheGoClientPassesTheSharedCases` | believing any chain | acts on its answer | yes |
| M10 | two first deposits | `exchange.TestFirstDepositsForOneKeyShareAnAccount` | always opening | opens two accounts | yes |
| M11 | an address that nobody owns | `exchange.TestAWithdrawalNeedsAnAddressThatCanBeOwned` | no check | answers `ok` | |
| M12 | exit codes | `cli.TestNoExitCodeInvitesARepeatOnceMoneyMayHaveMoved` | ignoring what was sent | exits with 1 | yes |
| M13 | a wrong digit | `genesis.TestOneWrongDigitInAShownAddressIsCaught` | no checksum | takes it | yes |
| M14 | an `account` column | `founding.TestAccountNumbersAreHonouredOrRefused` | not reading it | passes it over | yes |
| M15 | a stale order | `exchange.TestAnExpiredTransactionSpendsItsNumberAndDoesNothing`; the shared cases | no expiry; none by default | places it | yes |
| M16 | stale books after an upgrade | `exchange.TestCancelsGoFirstAfterAnUpgrade` | no reopening | trades | |
| M17 | a trading key's thief | `cli.TestATradingKeyIsNotCalledSafe` (new) | calling it safe | finds no warning | |
| L1 | a stake that cannot be seen | `e2e.TestAStakeIsSeenAndReleased` | listing no stakes | waits for one until its time is up | |
| L2 | money that arrives is locked | `verifier.TestMoneyThatArrivesIsNotLocked` | no limit | locks three times as much | |
| L3 | leaving | `jobs.TestLeaving` | no such command, as in the release | cannot follow the page | |
| L4 | no money for the fee | `exchange.TestAnAccountWithoutTheFeeIsToldSoAndCanLeave` | the old outcome | answers `insufficient_funds` | yes |
| H1 | a short history | `verifier.TestShortHistoryNeverPassesForNothing` | answering from it | gives answers that lack payments | yes |
| H2 | all history lost | the same | no refill | never becomes whole | yes |
| H3 | history of 1.5 hours | `verifier.TestAllHistoryIsKeptByDefault` (new) | the old 16 GiB | finds that limit | |
| H4 | a false `posted` | `sequencer.TestAMarkNeverCoversATicketThatWasLost` | keeping the log's id | finds the old id | yes |
| H5 | the explorer's search | explorer: "an id that is searched before it is posted" | the release's page | never sees its text | |
| N1 | sequencers and pruning | `sequencer.TestSequencersComeBackOnALedgerThatPrunes` | stopping at a pruned block | sees them exit | |
| N2 | a rebuilt challenger | `verifier.TestARebuiltVerifierStakesAgain` | counting an old loss | backs nothing | yes |
| N3 | damaged history | `verifier.TestDamageToAnyFileIsMended` | stopping on a damaged read | never sees it mended | yes |
| N4 | two sequencers, one home | `sequencer.TestASecondSequencerIsKeptOffTheDisk` | no lock | sees both write | yes |
| N5 | a silent leader in mid snapshot | `replication.TestALeaderThatVanishesInMidSnapshotIsReplaced` | letting Raft read it | has no leader for 40 s | |
| N6 | a late snapshot | `replication.TestALateSnapshotErasesNothing` | installing any | goes back from entry 108 to 105 | |
| N7 | a hasty validator | `validator.TestAMinorityCannotSpeedUpTheLedger` | taking early proposals | runs in 88% of the time | |
| N8 | wrong clocks | `comet.TestAMinorityCannotSetTheDate` | no check of the date | takes a date a year ahead | |
| N9 | the unpruned node is away | `verifier.TestItWaitsForTheNodeThatKeepsAllBlocks` | as N1 | sees it exit | |
| N10 | a fresh height | `ledgerclient.TestFreshHeightCountsKeysThatRemember` | counting nodes that are behind | calls an old height proven | |
| N11 | a large ledger state | `replay.TestALargeBlobCostsItsChanges`, `TestThreeMillionUsersFitInASnapshot` | no deltas; a limit of 256 MiB | writes 22 MB for 3; calls it damaged | |
| N12 | syncs | [`syncs.py`](failed-before/syncs.py) | removing each of the 28 calls | fails a test for each | |
| N13 | a failed sync; a stale tail | `wal.TestWhatOpensIsOnDisk`; `replication.TestAFollowerDoesNotCommitAStaleTail`; and N12 for the snapshots' folder | not writing again; no bound | loses three entries; commits a wrong one | |
| F1 | a compressed request | `serve.TestRequestsThatWouldGrowAreRefused` | no options on reflection | sees it taken | |
| F2 | unread downloads | `validator.TestUnreadDownloadsHoldOnlySoManyFiles` (new); `serve.TestTheClientWithMostSeatsGivesWay` | no seats | is never refused | |
| F3 | empty elements; unfinished uploads | `serve.TestRequestsThatWouldGrowAreRefused`, `TestStrangersCostABoundedAmountAndOthersAreServed` | no count of fields; no bound on memory | sees them decoded; sees memory stay high | |
| F4 | idle connections | the last, `/idle_connections` | refusing the newcomer | shuts the staker out | |
| F5 | uploads that stop posting | `serve.TestAProvedKeyUploadsWhileStrangersFillTheirRoom` (new) | one pool for all | is refused | |
| F6 | costly reads | `serve.TestAThousandWaitingCallsDelayAnotherConnectionByOne` | one queue | waits behind 200 | |
| F7 | huge answers | the shared cases; `client.TestAnAnswerThatWouldSwellIsNotDecoded`; `health.TestAHugeAnswerIsNotRead` (new) | no limits | reads them | yes |
| E1 | a false root is final | explorer: "a false root that becomes final" | the release's page | never sees the alarm | |
| E2 | overtime | explorer: "in overtime a withdrawal says" | the same | finds no link to the dispute | |
| E3 | silent liars; a failed payment | explorer: "a dispute with 200 rivals", and H5's | the same | fails at an earlier check, so these checks are not shown to fail | |
| E4 | phones; search | the same, and "a withdrawal is found by its number" | the same | finds cells hidden at 360 pixels; finds nothing | |
| E5 | counts of `bench` and `liar` | `bench.TestTheRefereeSaysSoWhenAFalseRootWins`; `liar.TestAReportCountsOnlyThisRunsRealLosses` | not counting; counting a forfeit to itself | gets wrong counts | |
| E6 | undocumented bytes | `game.TestThePublishedBytes` | nothing to undo | | |
| E7 | the version | `operate.TestInit` | 0.1.0 | finds that it is not the newest | |
| E8 | `ForeignChunk` | `operate.TestAlertsOnMadeUpSeries` | alerting on any value, in a copy of the rules | pages after the restart | |
| E9 | a silent replay | `validator.TestANodeSaysThatItIsReplaying` (new) | no line | finds none | |
| E10 | `invoice`; `--stake` | `payrun.TestFilesThatAskForTheSamePayments`; `cli.TestAStakeIsWrittenLikeAnyAmount` | not reading it; cents | gets no reference; reads 1 | totals, yes |

**Tests that passed with the fix undone.** Three syncs were not tested: two between a verifier's history and its checkpoint, and one after a segment's meta file is removed.
The seats' test passed with no limit. F2's and F5's floods passed because another defence covered for the one removed. The version's test passed with 0.1.0. Each has a stricter test now.

**Parts of E with no test that failed:** "all beaten" as an attack begins, the memory of `liar forged-signature`, and the delivery of alerts, which is tested and was not undone.

## The rest of the rows, by hand

On real processes. The hasty validator and the wrong clocks were a build with an edited `time.Now` and pause, at 300 ms blocks.

| row | steps | the release | now |
| --- | --- | --- | --- |
| H3 | one verifier with `history_mib = 1`, one by default, 3.6 million operations | | the default keeps all; the other gives exit 11 and the `--from` to use. Hours were not run |
| H4 | restore all sequencers under an accepted ticket 3; kill its sender; another user pays | ticket 3 is posted under the same log id | the log has a new id |
| N2 | `liar --key K` loses by proof; `watch --key K` on an empty disk | stakes nothing | stakes a bond |
| N5 | a proxy holds a follower's catching up part way, and the leader is frozen, at 5,000 a second | | a leader in 1.6 s |
| N6 | the same bytes are held for 25 s and then delivered | | the follower goes on; all 1,050,000 requests are accounted for |
| N7 | 1 hasty of 5; 2 of 7 | | 64 and 63 blocks where 70 are due, on a busy machine that also stalled them |
| N8 | two clocks a year ahead, then behind, of 5 and of 7 | | the dates are right, and about 300 ms apart |
| N10 | wipe a verifier, with two validators restored from a backup and three frozen | no answer, so this did not show the fault | no answer, and then the right one |
| N11 | a million withdrawals to new addresses, all paid | | one file of 49 MB, and then under 2 KB a batch; a wiped verifier is ready in 4 s |
| N13 | cut the power of a virtual machine with all ten nodes, at 10,000 a second | | all 48 payments that were reported are there. A sync that fails was not tried |
| F7 | a verifier that answers with 1 GiB | `status` takes 1,068 MiB, and `balance` 1,428 | 53 and 288 |

## Fresh cases

| kind | case | result |
| --- | --- | --- |
| M | `transfer --reference inv-7` after `INV-7`, or `123` after `00123` | **paid twice**. It now looks where `pay` does |
| M | `transfer --reference April` to the second payee of a file's `April` | **"nothing was paid"**, though it had been. It now says so |
| M | `--to 2 --to 3` | **paid account 3**. Refused now |
| M | a paid `März 3` that a spreadsheet saves as `MÃ¤rz 3` | **a new reference**, by reading the code. Looked up now |
| M | 65 ways to save a paid file; repeated rows, cut-off numbers, credit notes, two `amount` columns | none that kept its references was paid again |
| L | leave with 5,000 open orders; with credits and exactly one fee; after the first key is revoked | all left |
| H | delete one verifier's history alone, and restore the other from a backup; empty both at once | exit 11 until it is refilled, and then right |
| N | delete only a validator's checkpoint, consensus log or chunks, or a sequencer's log; two verifiers on one home | each comes back; the second is refused |
| N | delete a validator's blocks and keep its checkpoint | it stops, and names the remedy, which works |
| F | 3,000 or 4,000 idle connections to each **peer port**, and then a restart | **no leader; and the ledger halted**. Fixed, below |
| F | the flood on two cores | **dropped connections kept their memory**. Fixed, below |
| | the documented recovery from a stolen gateway key, with and without a verifier | with one, it works. With none, **the victim's next payment was lost** in 1 run of 6: a replay from genesis trusted the log's own forged chunk again. It now checks all but the last window, and 16 runs of 16 pass |

**Peer ports** had the very fault of F4: 1,024 handshakes at once, given to whoever came first. The client ports' budget did not fit, since CometBFT makes its own listener
and offers only a filter. So both ports share a small lobby, which closes the oldest connection of the most crowded address.

## The flood at 40,000 a second

The earlier 38,554 was no shortfall. The load divides by the time of its last acceptance, and a run of 14 s had ended half a second late.
But the load had ended before the defender restarted and before any honest read, and its odd seed gave the chain two defenders. The fault now lasts a window with all three together,
and fails if a request is given up. Each row is one run of `chaos --rate 40000 --window 150 --faults flood`, with eleven nodes, the load and the flood on one 8-core AMD EPYC virtual machine.

| code | further flags | served a second | given up | p99 to posted | slowest read | most that a node grew | lone defender |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | `--seed 9104 --accounts 100000 --block-time 1s` | 39,943 | 0 of 6,560,000 | 5.4 s | 0.6 s | 1,124 MiB | won |
| before | `--seed 9106 --accounts 1000000 --block-time 2s` | 38,125, **failed** | 483,477 of 12,560,000 | | 1.1 s | 1,641 MiB, **failed** | won |
| few streams | the same | 39,997 | 0 | 2.5 s | 0.4 s | 1,366 MiB | won |
| no idle timer; on a busy 32-core machine | the first row's | 39,968 | 0 | 4.1 s | 0.9 s | 760 MiB | won |

In the failed run the machine was full, and each validator took 0.74 of a core. A profile put most of that in goroutines that HTTP/2 starts for 999 streams before a handler can object.
A wasteful address now gets a server that allows few streams, which took a flooded validator from 0.85 of a core to 0.52. Shorter reads would not work under TLS, whose records are read whole.
Closing late would only slow our own flood, and not a real one. A lower limit for everyone would cost honest clients.

Memory still stayed high on two cores. The first guess was garbage that is made during a collection, but pausing the flood for each measurement changed nothing.
A heap profile showed 200 MB held with two connections alive. Go's HTTP/2 server stops its idle timer and then closes its streams, which sets the timer again,
so each dropped connection lived for two minutes more. The port now has no idle timeout.

## Paying 500,000 rows

Three files in turn on 500,000 accounts, on the same machine; each build ran twice, alternately.

| references like | the release | before | now |
| --- | --- | --- | --- |
| `invoice a100000` | 3.8 s, 3.8 s | 6.6 s, 6.1 s | 5.6 s, 5.9 s |
| `Invoice b100000` | 3.6 s, 3.7 s | 6.8 s, 6.5 s | 6.3 s, 6.0 s |
| `100000` | 4.0 s, 4.0 s | 7.0 s, 7.3 s | 6.1 s, 6.1 s |

The earlier 7 to 15 s were taken on a crowded machine. A verifier now walks a request's references a level at a time, so that their cache misses overlap, and the client asks as it spells.
It is still about 2 s slower than the release, which looked nothing up.

## These fixes, read by another

The fixes above were made by their finder, so a reader who wrote none of them tried them again on real processes, on a busy 32-core machine.

| fix | repeated | fresh variant |
| --- | --- | --- |
| a retyped reference | refused in all four spellings | `INV 7`, `INV–7` and `#INV-7` are refused. **`ＩＮＶ-7`, in wide letters, was paid again.** Fixed |
| a mangled reference | `MÃ¤rz 3` is known, in a file and by `transfer` | **Mangled `Voilà 6` and `ØSTÍ 5` were paid again**, and `García` failed in a test. Fixed, below |
| `--to` twice | refused | **`--key` twice paid from the second.** Refused now |
| peer ports | both restarts pass under 3,000 and 4,000 idle connections | 1,500 to each port from 1,000 loopback addresses, each with the start of a TLS hello, redialled as they close; all sequencers and three validators restart, and a transfer passes |
| lookups | 100,000 rows, then the same from another folder | with the second file mangled: none is paid twice |
| `reserve --tip`, `proof check`, `init --json` | as described | `bench flood` refuses a real chain, and another devnet's nodes |
| a stolen gateway key; bounded memory | 3 runs of 3; 1 of 1 on two cores | |
| the tests | `syncs.py` fails a test for every call; `undo.py` for rows M7, M12, H3, F2, F5 and E7 | |
| the flood | not at its own size, for want of a quiet machine | **failed,** below |

The second byte of `à` reads as a no-break space in Windows-1252, and that of `í` as a soft hyphen. References were cleaned of both before they were restored.
They are now restored first. Posting the restored text would have been simpler, but a true `Fuß“` also reads as mangled, so it is only looked up.
A further reader then paid the mangled file first and the clean one second, and it was paid twice. Both directions are now looked up.

Reading the fix for the stolen key showed that a replay from genesis kept its distrust of the log only in memory. A sequencer that saved a checkpoint part way and restarted would trust the rest.
A flag in the checkpoint would have needed a new format, so it now saves none until the doubted blocks are checked. A restart then costs the replay again.
`posted.TestARestartCannotSkipTheChecksOfAReplayFromGenesis` failed before. The case was not staged on a cluster.

`chaos --seed 9131 --rate 5000 --accounts 100000 --block-time 500ms --window 150 --faults flood` was run once, at a load average of up to 160.
It gave up 10,196 of 445,000 requests, so it failed. The audit found no promise broken, and the defender won. The logs show one stall of the ledger and the sequencers,
of about 3 s, as the flood began. Whether the flood or the machine's other work caused it is not known. The same seed [later passed](closing-check.md) on a quiet machine.

**The three changed tests are each at least as strict,** by their diffs. `flood` has the same strangers in the same numbers, with the same limits on memory and reads.
It lasts a window longer, reads throughout, and adds two conditions. The seats' test keeps its condition and also requires a refusal. `TestInit` wanted the version anywhere in the changelog, and now wants it first.

## Left

- `decree reserve` had once timed out behind a program with its key. It now takes `--tip`, and a timeout names that cause. Two tries did not bring the timeout back, so that message has not been seen.
- The client libraries compare references exactly, since some ids differ only in case.
- A stranger that makes a node queue HTTP/2 control frames is bounded only by Go's 10,000 to a connection, which the budget does not charge. That is from reading the code.

Last, the flood ran under a cap: a watchdog would kill any node that passed 3 GiB. At a988c4f, `chaos --seed 1934061976 --rate 40000 --accounts 1000000 --block-time 1s --window 110 --faults flood` passed on one 8-core machine.
It served 39,949 a second and gave up none. The largest node had 1,800 MiB, the slowest honest read took 1.1 s, and the restarted defender won.
