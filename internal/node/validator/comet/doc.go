// Package comet runs CometBFT's consensus for a validator. It is the only package that knows
// CometBFT's insides; package signed knows its public formats.
//
// It takes the consensus state machine and the authenticated links, and none of the stock node:
// there is no RPC port, mempool, indexer or database. The validator is an [App], and sees only
// transactions, encoded blocks and heights. An [Engine] adds what stock CometBFT lacks:
//
//	schedule.go  keeps blocks to a fixed pace, and does not wait for a proposer that is away
//	             (stragglers.go says who is late, and is waited for)
//	curtain.go   keeps a minority from speeding that pace up, and date.go from setting the date
//	rollcall.go  tells who is up, and how far the ledger is
//	guard.go     keeps a key whose disk has forgotten from contradicting itself, and lock.go from leaving its lock
//	fresh.go     lets that key vote again though faulty validators shun it
//	gate.go      keeps false blocks from consensus, poison.go from its log, and ration.go floods
//	settle.go    brings a commit that a faulty validator has hidden together with its block
//	relay.go     lets a proposer send its block once to each peer
//	lull.go      keeps gossip from spending the processor between blocks
//
// Each era is a CometBFT chain of its own, with an engine of its own. A [Network] keeps the links
// up from one to the next, and succession.go passes on what the last one knew.
//
// # Assumptions
//
// A new version of CometBFT could break any of these with no compile error. Each has a test, in
// this package or the validator's, that would then fail.
//
//  1. Within an era, its state follows from the last block and the application's hash:
//     TestDerivedStateIsWhatCometBFTComputes.
//  2. Proposers take turns in one order, over heights and rounds alike: TestProposersTakeTurnsInOneOrder.
//  3. It sets aside no more of a block than the ledger allows for: TestEveryLegalBlockFitsCometBFTsCap.
//  4. It waits only through its ticker, and takes a timeout whenever that gives it: TestAllWaitsGoThroughTheTicker.
//  5. It calls the application on one goroutine, with its round and proposal readable, and saves a
//     block before it applies it. Of its stores it calls only the methods here: TestTheAppIsCalledInOrder.
//  6. It votes for a proposal as soon as it has one, even in the pause: TestAMinorityCannotSpeedUpTheLedger.
//  7. It accepts a lower median of the votes' times as a block's date: TestAMinorityCannotSetTheDate.
//  8. Its gossip sends block parts through Peer.Send, and repeats one that fails: TestGossipSendsPartsThroughTheLateRelay.
//  9. It hangs up on a peer that announces a commit before a chain's first block: TestACommitBeforeBlock1IsNotPassedOn.
//  10. It counts prevotes only when one arrives at that step: TestANodeThatIsGivenItsOwnPrevoteEarlyIsUnstuck.
//  11. Its log is a run of rotated files with a mark after each block: TestTheLogKeepsJustTheOpenHeight.
//  12. An accepted connection comes wrapped, with the socket in a field named Conn: TestOnlyValidatorsOfThisChainAreLetIn.
//  13. It only logs a failure of the disk: TestOnlyDiskErrorsInCometBFTsLogStopTheNode.
//  14. It only logs a panic in consensus, in certain words: TestAPanicInConsensusStopsTheNode.
//  15. It takes a signed block from outside at any step, but not while it stops:
//     TestAnEmptyOrOldDiskCatchesUpBeforeItVotesOrAnswers.
//  16. Its gossip asks whether a peer is running before each look, and it broadcasts each vote that it counts:
//     TestGossipSleepsUntilConsensusStirs.
//  17. Only the last part of a block may be short, and that one may be empty: TestABlockMustBeCutAsAReaderWouldCutIt.
//  18. It keeps its log in a field named wal, and leaves that running if a start fails: TestAFailedStartLeavesNoLogAtWork.
//  19. It uses a log that it finds in that field: TestTheConsensusLogDeletesNothingByItself.
//  20. It reads nothing of a block until it has the last part, and keeps the others over a restart: TestNoOrderOfPartsGetsATwinIn.
//  21. It counts a validator's second precommit once a peer has claimed a quorum for it: TestAValidatorThatPrecommitsTwiceHaltsNothing.
//  22. It counts a prevote of its own that differs from the one it asked for: TestALiarAndTwoLostDisksSignNoSecondBlockAtTheOpenHeight.
//  23. It replays a chain's first height from a mark for height 0: TestAnEraThatBeginsLateKeepsItsLockOverARestart.
//  24. It takes the votes and parts of a fetched block from its queue, at any step: TestAnEraThatBeginsLateTakesItsFirstBlockFromOutside.
//  25. It locks a block before it precommits to it, and takes the vote's date from the signer: TestTheLedgerGoesOnThoughHalfOfTheClocksAreAhead.
//  26. It checks every vote that a block holds, and not just a quorum of them: TestForgottenBlocksThatLiarsShowOneByOneLetNoKeySign.
package comet
