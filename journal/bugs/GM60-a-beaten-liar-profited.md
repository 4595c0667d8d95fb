# GM60: a beaten liar was paid from other liars' forfeits

Status: fixed

**How it showed.** On a devnet, six stakes told an early lie and a seventh a late one. The seventh beat them, lost to the verifier, and ended with up to three times its bond.

**Cause.** Half of a forfeit went to the key that beat the stake, whatever that key had backed.

**Fix.** From edition 2 a forfeit is burned whole. [The decision](../forfeits.md) says why not even the final root's backers are paid. Earlier blocks replay as they ran.

**Tests.** `ledger.TestNobodyIsPaidFromAForfeitOnceEdition2IsInForce` plays the same game before and after an upgrade. `gamesim` fails if any key gains, and the audit's ROOT-6 if a forfeit pays anyone.

**Cost.** Challengers earn no reward.
