# PC12: a decree set a bond that no verifier could lock

Status: fixed

- **Showed:** the tester of the promises moved a devnet of b792e2f to the open game, and skipped the guide's step of funding the verifiers. They had 10,000 USD each, and the new bond was 48,828.08. Every command exited 0. After the switch none could stake, and a false root became final with three verifiers up.
- **Cause:** only a line on stderr and the `unstaked` alert spoke of it. The line was also wrong: it asked for a bond apart from the present stake, which comes back at the switch and so counts, as the guide said.
- **Fix:** drafting and sending a change of the game ask the verifiers of `network.toml` for their keys and `stake` settings, and read their money from the ledger's signed state. Both refuse unless one could lock the bond, and name each sum and address. `decree vote` needs no network, so it cannot check.
- **The rest of the kind:** a `stake` setting below the bond is caught too, by the new status field `stake_limit`. No other decree touches the bond or pays stakes back. `init` and `devnet` give each verifier whole bonds after the bond is fixed, `init` refuses no verifiers and no bonds, and a backing has no fee.
- **Test:** `govern.TestABondThatNoVerifierCouldLockIsNotSent`, `govern.TestOnlyAChangeOfTheGameThatWillComeNeedsAVerifier` and `TestARankedChainMovesToTheOpenGameUnderLoad`.
- **Cost:** a change of the game needs one verifier that answers, and is funded before the draft, not just before the switch. The decree that only lets a ranked chain reserve money must be `--at 1000000000` or later: a nearer one, if forgotten, would be this bug. No release had `decree game`.
- **Not covered:** money that leaves every verifier's key, or a `stake` that is lowered, after the decree is enacted. `unstaked` then shows, and `decree cancel --game` is the way back.
- **Rejected:** a rule of the ledger. It cannot tell an honest stake from a liar's.

Second reading: a devnet of b792e2f was moved as the guide says. The draft was refused one cent short and at block 999,999,999, and `decree send` with the one funded verifier down or its `stake` too low. With exactly one bond, that verifier then beat three liars.
All three tests fail with the check switched off. The changed test of the move keeps every assertion, but the bound of a tenth is now on a draft that is not sent; the enacted bond is held to the money sent for that draft.
