# OP31: after a whole restore, a verifier's lost backing made a false root final

Status: fixed

**How it showed.** Found by a tester of the operator's tools. After the guide's restore, a stranger with no money sent the verifiers' backings from the discarded blocks again.
They landed first, on a batch of the same number with other data. With one bond each, the false root became final. With two, each verifier beat its own first stake.

**Cause.** A backing signed a batch's number and not its data, and a move a duel's number. A restore keeps the chain's id and the keys, and brings those numbers round again.

**Fix.** Each entry and move of a challenger signs a basis: a hash of the image, the batch, and for a move the split that it answers. Pools and blocks refuse any other than the ledger's.
Where the basis is the same, so is the honest answer. It is optional, since it protects only its signer. Ranked moves have none, so duel numbers jump by 10^12 when a chain leaves that game. One hash of a recent block would be shorter, but the ledger's state would have to keep those,
and a verifier that is far behind could not play. One hash for all entries could not be checked once the first is decided.

A release or a brake has no basis. One that is sent again backs no root: it frees a stake that has nothing undecided, or adds the debt that its signer had agreed to.

**What was left.** Release b792e2f must be able to follow a ranked chain, so that game's formats cannot change. Its way out is the move to the open game, and the guide says to add a challenger with a new key until then.
`challenger.TestARankedBackingCountsOnlyForTheDataThatItWasSignedFor` is expected to fail.

**Failed attempts, for ranked duels.** The first two were played against the ledger's rules.

- The challenger locks its money under a fresh tag. The lost backing was then refused for want of funds. But a move signs no stake, and a lost one at depth 2 was valid in the new stake's duel.
- It moves its money to a fresh key. That stake had no charter, so richer liars could outrank it. And where the lost backing landed first, it locked all the money: the payment and the release were both refused.
- By reasoning: validators refuse lost plays. They have only the backup, in whose state the lost blocks are valid, and a ranked play names no height or data. So a lost play is byte for byte what an honest challenger
  would send in another history, and only running the exchange could tell. Asking each for a second, fresh signature would shut out challengers of b792e2f, and leave a faulty proposer free to place the play unless its block were refused too.
- By reasoning: the restore uses up the lost numbers. Nobody knows how many there were, and b792e2f moves a duel's number only by starting a duel.

**Test.** `challenger.TestABackingCountsOnlyForTheDataThatItWasSignedFor` and `TestAMoveCountsOnlyForTheSplitThatItAnswers`. `ledger.TestDecisionsDoNotVoidABackingsBases` keeps GAME-1.
`ledger.TestARankedMoveFromLostBlocksCountsForNothingInTheOpenGame` shows the jump.

**Failed attempt.** At first the numbers carried on. A tester of the fix sent a lost ranked move again after the chain had moved, and a false root became final.
The guide had also let the extra challenger go once the batch numbers had passed the lost ones, but duel numbers advance only when a liar comes.

**Cost.** 16 bytes for each entry and move. The fullest game lane grows by 0.2 MB, to 6.25 MB, and still fits its 6 MiB.

Second reading: the tester found no way to void an honest play through its basis, mostly by reading. A verifier that was paused through four seals, a standby, `leave`, and the move from b792e2f's ranked game each worked once.

Second reading, of the jump: after the move, lost ranked moves got `no_duel`, and the liars lost. A dispute on a moved chain survived a kill of every node, and `dispute show` and the explorer gave its duel's number rightly.

**The end of it.** No ranked chain makes another block, restored or not: [one act moves it](../old-chains.md), and a restore changes the id that plays sign. `released.TestOneCommandMovesTheFirstReleasesChainsWithTheirDataWhole` and
`challenger.TestAChallengerSignsNothingInTheRankedGameAndSaysSo` replace the test that was expected to fail.
