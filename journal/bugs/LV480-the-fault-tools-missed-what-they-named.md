# LV480: The fault tools missed what they named

Status: fixed

- **Found by** a model that kept the checker, reading it and `chaos` at 6b263ea.
- **Showed:** `frozen-disk:leader` restarted its target to move the disk, so that another node usually led by the freeze. `upgrade` and `moved` demanded edition 2, and no scenario began on it. ROOT-3's judge knew of no retrial. `idle` ran out of time, and one slow read of a block ended `archive` before its first fault.
- **Cause:** the fault chose its node before its own preparation, and the checker had not followed edition 3.
- **Fix:** every sequencer gets an image, and then the leader is chosen. The upgrades take each edition in turn, from 0.1.0, 0.2.0 and 0.3.0. Past 200 liars under edition 3, a window that a node shows to have restarted gets the protocol's bound again, once for each 105 stakes.
- **Cost:** `idle` has two validators with disks in memory, and had five on real ones. On a starved machine those made 24 and 2 blocks a second. A scenario is now taken to hang after 15 minutes, and not 10.
- **Test:** `promises.TestOnlyACrowdThatHasCausedARetrialIsGivenItsTime`, and those scenarios. No test asserts which sequencer is frozen.
