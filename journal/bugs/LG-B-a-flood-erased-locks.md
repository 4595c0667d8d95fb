# LG-B: a flood erased validators' locks, and the ledger forked
Status: fixed

**How it showed.** A faulty validator kept a commit to itself, and flooded two others with junk votes for 3 s each. They restarted with their own disks, and a quorum signed a second block for that height.

**Cause.** CometBFT logs each message before it checks it, and deletes the oldest files of the log at 1 GiB. A node rebuilds its lock from that log.

**Fix.** The engine opens the log itself, with no limit, so only a decided block lets any of it go. And peers can no longer fill it:
messages of the wrong shape are dropped, a part gets in once and only if it is wanted, and each peer has a ration of votes and proposals for each round.

**Tests.** `TestTheConsensusLogDeletesNothingByItself`, `TestAFloodStaysOutOfTheConsensusLog`, `TestRepeatsAndStaleVotesDoNotUseUpAnHonestPeersRation`.

**Cost.** The log is handed to CometBFT through a field that it does not export.

**Not taken.** Pacing votes by the clock. It fills the log in a stall of some hours, and the wait holds up an honest peer's reports.

Second reading: read only. The rations bound the log, but two of them can fill the queue of consensus: [CN10](CN10-a-full-queue-silenced-a-validator.md).
