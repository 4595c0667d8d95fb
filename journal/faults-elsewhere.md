# Faults seen in other systems

These faults have broken other rollups, bridges and replicated logs. Each has a test here, whose comment names its row.

| id | fault | test |
| --- | --- | --- |
| G1 | a false claim inherits honest time | `game.TestHonestHashesEarnALiarNothing` |
| G2 | last-moment moves | `gamesim.TestProductionGame`, `game.TestClocks` |
| G3 | lies in padding steps | `liar.TestEveryLieLosesAtItsStep`, `machine.TestPaddingChangesNothing` |
| G4 | squatting on the true root | `game.TestRefusedBackings`, `game.TestATrueRootSurvivesItsOtherBackers` |
| G5 | a bond is used twice | `game.TestAStakeIsHeldUntilAllItsBatchesAreDecided` |
| G6 | a move reaches the wrong claim | `game.TestRefusedMoves` |
| G7 | a copycat goes first and falls silent | `game.TestATrueRootSurvivesItsOtherBackers` |
| G8 | the program traps or never ends | `machine.TestATrapVoidsTheFrame`, `machine.TestAnEndlessFrameIsVoid` |
| G9 | a root over missing or changed data | `ledger.TestNoRootCountsUntilItsDataIsSealedAndFixed` |
| G10 | the honest prover fails at an edge | `game.TestEveryLieInEveryShortTrace`, `trace.TestTheLedgerAgreesAtEveryEdge` |
| V1, V3 | lag looks like a verdict, or goes unnoticed | `verifier.TestPausedReplayGivesNoVerdictAndThenWins` |
| V2 | a wrong snapshot | `verifier.TestStartFromASnapshot`, `replay.TestImportChecksTheRoot` |
| V4 | a malformed batch stalls verifiers | `exchange.TestABadFrameIsSkippedWhole`, `machine.TestNativeAndEmulatedAgree` |
| V5 | an instruction is wrong at an edge | `machine.TestArithmeticOnEdgeValues`, `machine.TestRandomProgramsAgreeWithQEMU` |
| V6 | the guest and native builds differ | `machine.TestImageIsBuiltFromTheSource`, `machine.TestRealisticTrafficAgrees` |
| V7 | legal work passes the machine's limits | `machine.TestHeaviestFramesFitTheStepLimit` |
| S1 | posting stalls for good | `sequencer.TestPostingResumesUnaided` |
| S2 | more arrives than can be posted | `sequencer.TestOverloadRefusesTheHeaviest`; chaos `overload` |
| S3, S5 | two posters; a deposed leader answers | `sequencer.TestLeaderCutOffFromItsPeers`; chaos `pause:leader`, `cut:leader` |
| S4 | a lagging new leader deadlocks | `sequencer.TestLeadersDieInTurn` |
| R1 | a crash skips an entry | `replay.TestAKillAndAPowerLossAtAnyWriteLoseNothingAndDamageNothing`, `verifier.TestCrashAtEachStageLosesNothing`, `validator.TestKillsAtAnyMomentLoseNothing`, `sequencer.TestAllStopAtOnce` |
| R2 | a directory is not synced | `wal.TestPowerLossKeepsWhatWasSynced`, `segmentlog.TestPowerLossLeavesWholeBlocks` |
| R3 | a crash in a snapshot install | `replication.TestCrashDuringInstall` |
| C1 | a lagging node claims to be current | `validator.TestAPausedNodeSaysSoAndRecovers`, `verifier.TestFrozenLedgerNodeIsLeft` |
| C2 | large blocks miss their timeouts | `validator.TestSevenValidatorsCarryLargeBlocks` |
| C3 | a proposal passes the byte cap | `ledger.TestBlocksStopExactlyAtTheByteCap` |
| C4 | a full pool drops a move | `ledger.TestAFullPoolSaysSoAndEachLaneKeepsItsShare` |
| C5 | a burst of events is missed | `verifier.TestTwoHundredRootsPostedWhileCutOff` |
| B1 | one leaf proves at many places | `ledger.TestEachWithdrawalIsPaidOnceAndInOrder` |
| B2 | an inner node passes as a leaf | `merkle.TestMisshapenProofsAreRefused` |
| B3 | a zero or pending root is trusted | `ledger.TestOnlyTheFinalRootPays` |
| B4 | an invented deposit | `exchange.TestOnlyTheLedgerMakesDeposits`, `ledger.TestAWrongFinalRootCannotOverdrawEscrowOrBlockTheQueue` |
| E1 | signature checks disagree | `sig.TestEdgeCasesGetOneVerdictEverywhere`, `machine.TestSignatureEdgeCasesGetOneVerdict` |
| E2 | a key that anybody can sign for | `exchange.TestKeysThatAnybodyCanSignForAreRefused` |
| E3 | replay on another chain | `ledger.TestSignaturesServeOneChainAndOnePurpose`, `sequencer.TestAnswers` |
| X1 | paying oneself mints money | `exchange.TestNothingDoneToOneselfMintsMoney` |
| X2 | overflow in orders | `exchange.TestValuesAround64BitsAreExactOrRefused` |
| X3 | dust makes a sweep unbounded | `exchange.TestDustCannotMakeASweepUnbounded` |
