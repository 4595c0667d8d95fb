# Flaky tests, and a shorter CI

`.ci/run` had never passed in one piece, and took 22 minutes to fail. Its last three stages had never run on a fresh machine.

## How failures were found

The suite ran in loops on 8-core and 2-core virtual machines, and on 16 cores of a machine that others kept at a load of 50 to 200. Three kinds of stress each found something that the others did not:

- as many busy loops as cores;
- the race detector, which slows a cluster inside a test about fivefold;
- stopping the test's process for 0.6 s every few seconds, through `go test -exec`. That is an election on demand.

## Faults in the product

| symptom | cause | fix |
| --- | --- | --- |
| A stopped validator's folder could not be removed | `http.Server.Close` does not wait for handlers, so an upload was still being written. CometBFT's links could reach the signer's file in the same way. | Every role's port waits for its calls, and the signer is closed. |
| After a restart of everything, a ready sequencer refused a reference with `OLD_RULES` | It started while the ledger's ports were closed, and took the first block that it fetched for the tip. | It is not synced until a validator that is in step has answered. The verifier's full roll call was the other option, but then a sequencer that reaches two validators of five could never start. |
| A validator served a block, and then gave cursors from before it | A block is published before it is applied. | Reads wait for the last block that was served. Submissions do not. |
| A released stake was listed again | The validators that agreed on the second read were a block behind those of the first. | The Go client's reads of the ledger never go back. |
| After a forgery and its remedy, the victim's transfer was accepted and never had an outcome | Probably a follower's standby had read the forgery, and kept its number as spent. A unit test shows that mechanism; the run's logs could not. | The posted state overrules the standby on what is posted. |
| A devnet could be given port 10080 | Browsers and Node's `fetch` refuse to call it. Found by reading. | Ports start at 10100. |
| `slow_link` was sometimes never raised | The thin link also held up requests for blocks. They came in a rush, and the one status with the delay was gone before alerts were sampled. | The alert remembers a delay for 3 s. Holding the delay itself would also have kept the node from braking. |
| Memory under a flood stayed at 240 to 380 MiB on two cores, where 96 is allowed | HTTP/2's idle timer kept each dropped connection for two minutes. | A dropped connection's memory is freed at once. |

One wrong guess: the thin link's test was first blamed on a margin of 1.4 s against 1 s, and given longer blocks. It then failed on the first try, which showed the real cause, and the test has its old figures again.

## Faults in the tests

| test | what it assumed | now |
| --- | --- | --- |
| `TestOnlyATrueGapIsRefused`, `TestOneKeyThroughThreeStreams` | no election | Raft's timeout there is 3 s, and the assertions are unchanged. Excusing whatever met an election was tried first, and it also excused one that the product caused. |
| three tests in `replication/screen_test.go` | that their leader stays | Raft's timeout there is 2 s. |
| `TestSequencersComeBackOnALedgerThatPrunes` | that a late resend is always `USED` | With kept disks it may also be `POSTED`, under its first ticket, as the API allows. |
| `TestStalledHistoryDoesNotStallTheDuel` | that five trades fit in the disputed batch, of five blocks | The batch has 16, and history is judged by the trades that replay has passed, of which there must be two. |
| `TestJobs`, and the TypeScript devnet | that ports stay free after the process that chose them has ended | The first takes new ports, and the second founds again if it cannot claim them. |
| `TestABlockAtTheByteCapPassesInRoundZero` | that 3 MB is decided in 200 ms | It has the usual 2 s blocks, and the same assertions. It is about size, which fails a round of any length. |
| `FuzzRecord` | that each of the fuzzer's processes makes the same block | They inherit one. |

Not changed: the limits of the overload test, and the quiet run in `TestWatchersAndAlerts`. Both failed once, at a load of 200 on 32 cores, while the ledger's nodes made no block for 13 s.
`TestAlertsOfNeglect`, which had failed once before, did not fail again, so its cause is unknown.

## The order of stages

Tests of clusters mostly wait, so those of `e2e/operate`, `chaos` and `audit` now run side by side, with four cores each.

The first plan ran linting, compiling and fuzzing at the lowest priority beside them. Two things spoke against it. Go's fuzzer fails an input that takes 10 s, and a starved one did.
And that run had the 13 s stall. Its cause was not proved, but every test was linking its own copy of the command, and niceness does not cover the disk.
So all compiling comes first, tests share one built command, and only pure computation runs beside the clusters.

Starting every package of clusters at once asks for about three times the cores of a 32-core machine. Most tests only get slower. With another program on half of that machine, 400 ms blocks took a second,
and the audit's overload served 80%. So `audit`, `chaos`, `bench` and the validator's package, which judge rates and times, have a stage before the rest. That costs about three minutes, and their limits are unchanged.

The sequencer's and the verifier's main packages failed an assertion in each of the first three runs under the race detector, and never showed a race. Slowing every timeout for the detector would test another system.
So they run under it, and only a race fails that stage.

## Result

`bash .ci/run` takes 13 minutes on a 32-core virtual machine with a warm build cache. The last five are the search for races in the verifier's package, of which the other race tests fill three and a half.
`go test ./...` takes 20 minutes on 8 cores and 55 on 2, without the tests that need Prometheus or QEMU.

## Repeated runs

The aim is 20 passes of each test that was added or changed since b792e2f, or 5 if it takes over a minute.
Runs were shuffled, without the race detector, and shared 7 to 15 cores that were mostly over 90% busy. Times are those measured there.
A test counts as changed if its own function is. A run counts only if the function was as it is at 874b69e, though the product may have been older.

**661 of 883 Go tests have had their runs.**

Four runs of a test failed, and one more fault was found by reading:

| test | cause | outcome |
| --- | --- | --- |
| `TestThePromisesHoldAmongCheats` | Its bad chunks lost every race. | Fixed: [FL2](bugs/FL2-bad-frames-lose-every-race.md). It then passed 12 of 12. |
| the same, and `TestThePromisesHoldThroughFaults`, in one run | Too many tests had been started: 187 threads wanted 15 cores, and 400 ms blocks took 6 to 12 s. Service stopped for over 8 s. The audit found no broken promise. | Not changed. Neither broke that limit in any other run. |
| `TestRulesUpgrade` | In the same overload it made about 850 blocks in its ten minutes, which ran out while an empty validator was catching up. That it was slow and not stuck was not proved. | Not changed. It then passed six times. |
| the explorer in overtime | Its liars could miss the window. | Fixed: [FL1](bugs/FL1-liars-miss-the-window.md). |

`TestCommandsDoWhatTheyReport` and the 180 s of `world.attack` were suspected. Neither failed, and neither has had 20 runs.

These packages are complete, with their number of such tests: `client` 19, `internal` 2, `cli` 16, `core/dispute/player` 4, `core/exchange` 62, `core/execute` 15, `core/frame` 7, `core/genesis` 4, `core/state` 15, `data` 20, `follow` 5, `follow/delta` 3, `lab/audit/model` 1, `lab/flood` 1, `lab/liar` 4, `lab/load` 9, `ledgerclient` 26, `ledgerclient/light` 3, `ledgerclient/signed` 3, `node/gateway` 3, `node/sequencer/backlog` 3, `node/sequencer/intake` 27, `node/sequencer/leader` 12, `node/sequencer/peer` 2, `node/sequencer/poster` 2, `node/sequencer/preview` 1, `node/sequencer/relay` 3, `node/sequencer/replication` 18, `node/sequencer/replication/pledge` 2, `node/sequencer/wal` 7, `node/verifier/challenger` 1, `node/verifier/challenger/trace` 1, `node/verifier/disputelog` 10, `node/verifier/history` 5, `node/verifier/history/segmentlog` 12, `ops/deploy` 1, `ops/founding` 3, `ops/health` 8, `ops/leave` 5, `sys/disk` 3, `sys/disk/disktest` 2, `sys/home` 1, `sys/keyfile` 1, `sys/knownbug` 2, `sys/net/budget` 1, `sys/net/call` 3, `user/disputetext` 1, `user/outfile` 4, `user/payrun` 13, `user/sheet` 4, `user/statement` 1.
So are `core/dispute/game` 43, `core/ledger` 46, `core/machine` 26, `core/vector` 1, `follow/replay` 36 and `lab/workload` 1, whose every test passed 20 times at de96595.
The runs of `sys`, `node/gateway`, `lab/flood` and `ledgerclient/signed` were mostly made earlier, and are not in this count's logs.

These are not. Passes in CI, and those that a test's author made, are not counted.

| package | tests | complete | passes of the others |
| --- | --- | --- | --- |
| `e2e` | 8 | 2 | 6 tests: 6 |
| `e2e/jobs` | 16 | 5 | `TestALaggingVerifierIsNotBelievedThatNothingWasPaid`, `TestAShortHistoryDoesNotShowThatARowWithNoReferenceIsUnpaid`, `TestTwoSpellingsThatAreSentAtOnceWithOneKeyFilePayOnce`: 18; 8 tests: 7 |
| `e2e/operate` | 18 | 7 | `TestRulesUpgrade`: 5; 5 tests: 4; `TestAStolenGatewayKeyMovesNoMoneyAndIsReplaced`, `TestStatusNamesWhatIsStuck`, `TestWatchersAndAlerts`: 3; `TestARankedChainMovesToTheOpenGameUnderLoad`, `TestARestoredLedgerMakesNoBlockUntilTheVerifiersHaveReplayed`: 1 |
| `e2e/released` | 6 | 4 | `TestARunOnEdition0StopsWhereAnotherTookItsNumber`, `TestRowsPaidAcrossTheUpgradeAreNotPaidAgain`: 6 |
| `lab/audit` | 8 | 1 | 5 tests: 3; `TestACrowdedChainIsJudged`, `TestEachPromiseCanBeFoundBroken`: 2 |
| `lab/bench` | 9 | 2 | 7 tests: 3 |
| `lab/chaos` | 5 | 2 | `TestABadPlanIsRefusedBeforeAnythingStarts`, `TestFiftySeedsDrawEveryFault`: 7; `TestThePromisesHoldThroughFaults`: 4 |
| `lab/gamesim` | 11 | 0 | all: 5 or more |
| `lab/sim/defence` | 6 | 0 | all: 5 or more |
| `node/sequencer` | 37 | 1 | `TestALogFromBeforeTheLedgersRestoreTakesNothingAndSaysWhy`: 16; 20 tests: 8; 15 tests: 7 |
| `node/sequencer/posted` | 5 | 4 | `TestACheckpointOfBlocksThatTheLedgerHasLostIsNotUsed`: 17 |
| `node/validator` | 66 | 7 | `TestADiskThatLacksAVoteWhichABlockHasWaitsAsAnEmptyOneDoes`: 16; `TestANodeThatKeepsEveryBlockKeepsThemThroughAnOutageAndFetchesTheRest`: 15; 57 tests: 5 |
| `node/validator/comet` | 65 | 60 | `TestOwnersCanGiveUpALostBlockTogether`: 16; 4 tests: 15 |
| `node/verifier` | 55 | 9 | 46 tests: 5 |
| `ops/govern` | 10 | 7 | `TestALapsedReturnOfAReserveIsNotCalledInForce`, `TestAReturnThatIsCancelledInItsPauseIsCalledCancelled`: 16; `TestALapsedCancelIsNotCalledInForceOnceTheGameHasChangedAgain`: 12 |
| `sys/net/serve` | 20 | 16 | 4 tests: 15 |
| `promises` | 4 | 0 | all: 0 |

No TypeScript test failed by itself. Only the first row has had its runs.

| files | passes |
| --- | --- |
| `web`: `format`, `holdup`, `outcomes` | 21 or more |
| `sdk`: `catalog`, `lines`, `scripted`, `signing` | 15 |
| `sdk`: `cases`, `cluster` | 6 |
| `web`: `trouble`, since FL1 | 5 |
| `web`: `explorer` | 4 |
