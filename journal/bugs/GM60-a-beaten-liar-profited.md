# GM60: a beaten liar was paid from other liars' forfeits

Status: fixed

**How it showed.** On a devnet, six stakes told an early lie and a seventh a late one. The seventh beat them, lost to the verifier, and ended with up to three times its bond.

**Cause.** Half of a forfeit went to the key that beat the stake, whatever that key had backed.

**Fix.** From edition 2 that half is held, and goes only to a stake whose roots have become final. [The decision](../forfeits.md) has the other options. Earlier blocks replay as they ran.

**Tests.** `ledger.TestOnlyAFinalRootIsPaidFromAForfeitOnceEdition2IsInForce` plays the same game before and after an upgrade. `game.TestAWinnerThatHasLiedAboutALaterBatchGetsNothing` and the tests beside it cover the claims.
`gamesim` and the audit's ROOT-6 fail if a forfeit pays at once, or pays a stake with a false root.

**Cost.** A reward comes about a window later, and the game keeps four numbers for each until then.
