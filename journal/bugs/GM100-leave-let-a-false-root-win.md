# GM100: `leave` had a bond, and let a false root become final

Status: fixed

**How it showed.** A model tester found it, on 80eb7e1. With no other challenger, a liar asserted true roots and then a false one, either for the batch after the withdrawal's, or past the 32nd undecided batch.
`leave` replayed the whole window and never staked. The thief was paid, and the user got nothing.

**Cause.** The command looked for liars itself, in a list of 32 batches with 16 roots each, and only up to its own batch. But the ledger pays under its last final root, and decides many batches in one block.

**Fix.** From when it knows that the key is good until it is paid, it watches the verifier's own count of invalid roots, which covers every open batch. At the first one, or in any overtime, the verifier becomes a challenger of every batch.
With no bond it says so at once, and exits with 10 if nobody defends the true root.

The first version staked before it had checked the key or the fee, and then exited on either with the bond undefended, as another model tester showed. The bond now leaves the fees' money alone, and a run that fails stays until it is back.

Staking from the start would be simpler. But everyone who can afford a bond would then lock one for two windows on a sound chain, and risk it by stopping the command.
Waiting is safe by R3: a liar who comes too late to be met can win only in a new window.

**Test.** `jobs.TestLeavingBeatsALieAboutALaterBatch`, and `leave.TestWhichRootsLackABacker`.

**Cost.** A dispute in any batch now locks the bond, for up to a window after the payout.
