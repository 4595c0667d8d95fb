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
| A validator that could not fetch blocks stayed behind for good | A part of a block was in the queue as a round ended. Random stalls at each signature showed it 4 times in 18. | [LE7](bugs/LE7-a-late-part-kept-its-block-out.md). |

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
A test counts as changed if its own function is, and a run counts only if the function was as it is at a989fa2, though the product may have been older.
Runs shared 7 to 15 cores that were mostly over 90% busy, and times are those measured there. Passes in CI, and those that a test's author made, are not counted.

**Not every test has had its runs.** After the second count, at least 779 of 936 Go tests had. [The last table](#what-is-still-short) names what is short now.
Its figures are lower bounds: where a count kept only a package's least figure, each of its tests starts from that.

### The first count, up to 874b69e

Four runs of a test failed, and one more fault was found by reading:

| test | cause | outcome |
| --- | --- | --- |
| `TestThePromisesHoldAmongCheats` | Its bad chunks lost every race. | Fixed: [FL2](bugs/FL2-bad-frames-lose-every-race.md). It then passed 12 of 12. |
| the same, and `TestThePromisesHoldThroughFaults`, in one run | Too many tests had been started: 187 threads wanted 15 cores, and 400 ms blocks took 6 to 12 s. Service stopped for over 8 s. The audit found no broken promise. | Not changed. Neither broke that limit in any other run. |
| `TestRulesUpgrade` | In the same overload it made about 850 blocks in its ten minutes, which ran out while an empty validator was catching up. That it was slow and not stuck was not proved. | Not changed. It then passed six times. |
| the explorer in overtime | Its liars could miss the window. | Fixed: [FL1](bugs/FL1-liars-miss-the-window.md). |

### The second, from 49524f1

Outside the validator's packages, 2,476 plain runs of a test or a group of tests had no failure.
Another 1,352 were provoked: the process was stopped for 0.3 to 1.5 s, a sync was held up, or a verifier was kept a few blocks behind. Only those found anything, and they are not counted as passes.

| test | cause | outcome |
| --- | --- | --- |
| `TestBooksMoveToEdition1WithTheirTimePriority` | It read a decision before its verifier had it. | Fixed: [FL20](bugs/FL20-a-decision-was-read-too-soon.md). |
| `TestJobs`, `TestTutorial` | A command asked a verifier that lacked the last command's block. | Fixed: [FL21](bugs/FL21-commands-asked-a-verifier-that-lagged.md). |
| four tests of the sequencers | They assumed no election. | Fixed: [FL22](bugs/FL22-four-tests-assumed-no-election.md). |
| `TestOnlyATrueGapIsRefused` | A stop of 0.6 s or more, in the 0.4 s for which it holds numbers back, outlasts the leader's wait of 1 s. | The refusal is right, and excusing it would make the test looser. Fixed later: [FL700](bugs/FL700-tests-raced-the-sequencers-limits.md). |
| `TestAMissingStateFileDoesNotCostHistory` | Its history was made about as slow as its blocks, and a read was refused as behind. | Not changed. |

The audit's damages were also applied to 12 earlier answers of one record, in place of the last. Each that had such an answer was found.

The validator's packages ran with and without the race detector, mostly with such stalls, and those passes are counted.

| test | cause | outcome |
| --- | --- | --- |
| `TestSevenValidatorsCarryLargeBlocks` | Seven nodes overwhelmed one race detector. | Fixed: [FL10](bugs/FL10-seven-nodes-under-one-detector.md). |
| `TestABlockAtTheByteCapPassesInRoundZero` | One sync took 2 s. | Fixed: [FL11](bugs/FL11-a-slow-sync-failed-round-zero.md). |
| `serve.TestHandshakesTakeTurnsThatNoClientCanHold` | The process was stopped for 1.2 s, and a handshake may wait 1 s. | Fixed: [FL23](bugs/FL23-a-pause-used-up-a-handshakes-wait.md). |
| `TestANodeThatLacksANamedChunk...` | The test alone was delayed by up to 3 s at most steps. Receipts last 30 blocks, and 32 more before the chunk's release fail it. | Not changed. Holding the ledger still meanwhile means stopping two nodes inside consensus, which risks a deadlock. |
| five tests of the validator | On badly overloaded cores they ran out of 90 s. | Not changed. |

### The third, on 8393355 and 0cacf16

These ran on 3 cores, and then 9, that were about 90% busy or more. Two tests failed, and a third when it was run apart under the race detector:

| test | cause | outcome |
| --- | --- | --- |
| `TestASlowPeerCannotKeepANodeFromTheCheckpoint`, `TestPruningKeepsWhatDisputesNeedAndAnEmptyDiskStillRejoins` | Each failed 4 runs of 6 when up to 54 tests of clusters shared 9 cores with other tests. They wait 90 s for 100 or 120 blocks, which came at about one a second. | Not changed. With less load each passed 8 or more runs before and 5 after. They take as long on either commit. |
| `TestSevenValidatorsCarryLargeBlocks` | With about one core it ran out of 90 s, twice. | Not changed: see [FL10](bugs/FL10-seven-nodes-under-one-detector.md). |

By reading, `TestAForcedOrderThatIsRepeatedWaitsForTheFirst` must start its second command within 80 blocks, or 8 s, and "no sequencers" in `TestJobs` within 30.
The command needs a ledger that answers, and a test cannot hold such a ledger still, so they are not changed. The first passed 20 of 20.

### The fourth, on a9c0572

On 10 cores beside a loaded cluster, 42 tests that were added or changed after 8393355 passed 20 times each, and `TestJobs` 5 times. Every test of `node/sequencer` and `node/verifier` passed 5 to 7 times.
None failed. Two runs were cut off at the time limit, with no sign of a hang. The last table does not count those two packages' runs.

### What is still short

Now complete are `promises`, 15 tests of `e2e/jobs` that are new or changed since 49524f1, `TestRowsPaidAcrossTheUpgradeAreNotPaidAgain`, `TestABackupThatLacksAChunkIsRefused`,
`TestAProposerKeepsItsTurnHoweverSlowlyItsChunksCome`, `TestALapsedCancelIsNotCalledInForceOnceTheGameHasChangedAgain`, the tests of FL22 and FL23,
`TestSequencersLeftRunningVouchForNothingThatTheLedgerLacks` and 66 tests of `node/validator`.

| package | passes of the tests that are short |
| --- | --- |
| `e2e` | all 8: 14 or more |
| `e2e/jobs` | `TestTutorial`: 5. Up to 6 older ones were not run again: 0 to 8 |
| `e2e/operate` | `TestStatusNamesWhatIsStuck`: 5; `TestGatewaysJoinARunningClusterAndMayAllBeLost`: 6; `TestARestoreFromBeforeTwoRotationsPostsAgain`: 11; `TestARestoredLedgerMakesNoBlockUntilTheVerifiersHaveReplayed`: 11 |
| `e2e/released` | `TestARunOnEdition0StopsWhereAnotherTookItsNumber`: 10 |
| `lab/gamesim`, `lab/sim/defence` | all 17: 5 |
| `node/sequencer` | up to 6: 13 to 19 |
| `node/validator` | the 9 that changed between 49524f1 and 8393355: 13 or more |
| `node/verifier` | up to 7: 12 to 19 |
| others | 31 that were added or changed between 49524f1 and 8393355: 14 or more |
| any | of those added after 8393355, only `TestAnEmptyDiskRejoinsInTimeThoughItIsShortOfProcessorTime` was not in the fourth count; its author ran it 20 times |

`gamesim` and `sim/defence` have fixed seeds, so they were left for last.

No TypeScript test failed by itself. `scripted` has passed 18 times since it last changed. The others have had their runs: 20 if they take seconds, and 5 or more for `cases`, `cluster`, `trouble` and `explorer`.

## A frame with a byte too many

`TestThePromisesHoldAmongCheats` failed once edition 2 had extras. The load's own books showed a payment of 1,000 that no verifier had made, and the audit sided with the verifiers.
`bad-frames` adds a byte to a signed frame, which used to make it malformed. Now the first byte of `s` can read as an extra, about half the time, and the frame is well formed with a false signature.
The books check no signatures, and are told which frames are forged. This one was not on that list, and now is. Verifiers must still give it no effect.

## Why assertions fail under the race detector

Before 0.3.0, 50 of the sequencer's 67 tests and 26 of the verifier's 97 ran once under the detector, three or four at a time, with about two cores between them. Two failed, and none showed a race.

| test | what happened |
| --- | --- |
| `TestTwoHundredRootsPostedWhileCutOff` | Blocks with 5 MB of moves took over a second, where the test's blocks have 100 ms. Round after round was missed, and the liars' three minutes ran out. |
| `TestAThinLinkIsReportedAndDoesNotClog` | The challenger fell up to 17 blocks behind, so a move waited 51 blocks where 39 are allowed. It still removed all 40 roots. |

The first was then profiled alone, once each way. It took 38 s of processor time without the detector, and 315 s with it, of which over 60% were the detector's own checks. With 2.7 cores to itself it passed.
So it is short of processor time: a ledger, two verifiers and the liars share one process, at twenty times the real pace. The second looks the same, but was not profiled.

Neither is changed, since longer blocks or limits would be a looser test. Leaving the signature code out of the detector was considered, and not tried: CI would compile most packages a third time.
The cure is a ledger whose blocks wait for the test, as in the long window's tests. Those that ran here took up to three minutes, and passed.

## A run of CI at a load average of 450 to 600

Other work shared its 32 cores. Its failures were sorted by reading their logs.

| test | cause | now |
| --- | --- | --- |
| `TestThePromisesHoldAmongCheats` | Nothing was posted for 9.1 s. It failed four more times at that load, once by [FR1](bugs/FR1-a-roll-call-can-be-one-block-short.md). On four calmer cores its first round made 13 and 15 of 20 blocks, and 14 and 20 with the build of before that day's changes, with no pause. | Unchanged. |
| `TestAbstainingBindsRaft` | Its transport gave up after 500 ms. | It waits for the answer. |
| the app's "a request never passes for unpaid" | Probably its second request dated from the block of the first one's payment. | Another payment comes between. |
| `TestCancelsGoFirstAfterAnOutage` | The outcomes are those of a hold that has run out. It lasts 3 s by the clock, and the test needs several blocks of it. | Fixed later: [FL700](bugs/FL700-tests-raced-the-sequencers-limits.md). |
| `TestWatchersAndAlerts` | Its healthy run raised the alerts of a halted ledger and a verifier that is behind. | Unchanged. |
| `TestJobs`, `TestEachLieIsThrownOutAndHonestMoneyIsPaid`, and other tests of the app and the explorer | Deadlines passed, and orders met stale books. | Unchanged. |

## The validator's tests under the race detector

CI refused 45d645c after 72 minutes: eleven of the validator's tests failed under the detector, and their nodes had been silent for up to two minutes.
That stage ran up to eight packages of twelve tests at once, beside 24 clusters of the sequencer and the verifier. Under the detector `follow/replay` alone takes 23 GB and 1,700 s of processor time.
The validator's 109 tests passed twice on eight cores: four at a time in one process, and three at a time in a process each. The failure itself was not reproduced.

`.ci/race` now has one queue for the tests of all packages, with a process for each, and runs one for every three cores.
We guessed that the detector itself scales badly within one process. At that width it did not: the two runs took 1,665 and 1,542 s of processor time.

## A run of CI on ea03d7b, at a load average of 100 to 350

Other work shared its 32 cores, and the host withheld up to 45% of their time.

| test | cause | now |
| --- | --- | --- |
| `TestThePromisesHoldAmongCheats`, `TestNoBlockedLogOrFrozenDiskStopsTheCluster` | Posting stopped for 8.1 and 8.3 s. On 16 free cores those rounds stopped the service for 0 and 1.7 s. Side by side under a load of 100, this build's longest stop was 5.2 s and 9a0e143's was 4.6. Each is one run. | Unchanged. |
| `TestEachPromiseCanBeFoundBroken` | A modest user waited 5.4 s under overload. It passed on those free cores. | Unchanged. |
| `TestAMakerKnowsItsOrdersAndBoundsItsKeys` | Its lying sequencer has a key sign only in a stranger's account, which [CL200](bugs/CL200-a-cancel-ran-in-a-strangers-account.md)'s fix now notices. | It asserts the refusal, and names the account. |
| TypeScript's "nor one where the key has signed nothing" | Its script gave the key another account than the harness signs for. | Mended. |

Second reading of the change to the maker's test: as strict. It only adds steps, and the refusal that it asserts is a stated cost of CL200's fix.
Second reading of `.ci/race`, which now starts replay's tests first: it runs the same tests and judges them alike. Given only that package it stopped before running any, which is mended.

In another run `TestAnswers` got `UNKNOWN` for a whole request: [FL700](bugs/FL700-tests-raced-the-sequencers-limits.md).

## Repeated runs of the tests that changed between 9a0e143 and b4ab136

They shared six cores, of which the host withheld about 38%, and for a while two. Outside `core`, `gamesim` and `node/sequencer` itself, 108 tests ran 4 to 8 times each. Three failed:

| test | cause | outcome |
| --- | --- | --- |
| `TestAMakerKnowsItsOrdersAndBoundsItsKeys` | A refusal needed two blocks within a second. | Fixed: [FL701](bugs/FL701-a-refusal-needed-two-blocks-within-a-second.md). |
| `TestALedgerThatIsRestoredFromOldImagesWaitsForAChallenger`, `TestAVerifierThatNamesFalseHeightsDoesNotHaltARestartedLedgerForGood` | In one run, beside builds and a dozen other clusters, their ledgers made almost no block in 90 s, and peers were silent for 6 s. That it was only overload was not proved. | Not changed. They passed 5 and 7 other runs. |

`node/sequencer` passed once as a whole. `TestNoBlockedLogOrFrozenDiskStopsTheCluster` and the tests of `core` and `gamesim` were not run.

## A pause that ended a test's only link

`TestTradeGoesOnWhileOnlyNewConnectionsToTheLeaderFail` failed once while the host withheld about 45% of the processor time. Its logs show an election, which ended the follower's link. The test lets no new one open, so nothing could be posted.
Stopping the process for 4 s failed it in the same way, 3 times of 3. Its sequencers now wait 10 s before an election, where they waited 3, and it passed 4 of 4 such stops. Its fault, its wait and its assertion are unchanged.
A second reader took out the code that it guards, and it failed 2 times of 2.

## When edition 4 became the default

These showed at a load average of 60 to 340.

| test | cause | outcome |
| --- | --- | --- |
| the leader's rig, which panicked | It had a lease of 3 s and a watch of 4 s on commits, and took a first leader that a rival could depose. Which of them fired was not found. | One node stands once all can vote, and both times are a minute. One of two whole runs had panicked, and then none of nine. |
| `TestAFollowerThatLacksABlockForesees…` | A follower that had a block before its chunk checked signatures that the rig does not aggregate. | It waits for the chunk. 276 starved runs passed. |
| `TestACrowdedChainIsJudged` | A slow machine never filled the outbox. | Its users fill that on purpose. |
| `TestAClusterUnderFaultsAccountsForEveryRequest` | A slow rejoin put a kill after the load, and a nice verifier probably had no time for its metrics. | Faults keep their schedule, and the test's verifiers their priority. |

On edition 4 a late chunk resets the feed, so five tests that forbid any reset on a running ledger stay on edition 3. The sequencer's `requireForeseen` compares nothing if a chunk was late.
The leader's, whose ledger is stepped by hand, always compares.
