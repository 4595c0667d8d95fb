# OP25: a decree that the last release had enacted did not replay

Status: fixed

- **Showed:** suspected from reading, and then shown by the developer on a devnet of b792e2f with `room.orders` over 2²⁶. Its validators enacted an upgrade to edition 1. A ledger node of this release then exited at that block. The decree was written by hand, since this release's command cannot draft one against a ledger of that release.
- **Cause:** this release made a block with such a decree invalid. That release takes an upgrade to any image.
- **Fix:** only pools refuse the decree. If it is in a block, the upgrade lapses at the switch, and the chain goes on under edition 0. So does a state that b792e2f saved just after the switch ([OP20](OP20-a-checkpoint-of-the-switch.md)). An unknown image still stops the node.
- **Not chosen:** moving the books anyway, since one market's orders might not fit.
- **Its kind:** the two releases' checks of blocks, transactions, ranked moves and the genesis were compared by reading. No other refusal of what b792e2f accepts was found.
- **Tests:** `ledger.TestBooksThatMayNotFitAreNotMoved`, `ledger.TestAStateThatTheFirstReleasesSavedAtTheSwitchIsMended` and `ledger.TestAnUpgradeToAnUnknownImageDoesNotLapse`. The first had required the refusal of the block, and now requires that the books stay under edition 0.
- **Cost:** such a chain has an upgrade's pause for nothing, unless the decree is cancelled.
- **Second reading:** on real processes under load, the upgrade lapsed on a chain of b792e2f, with this release installed before the switch, and again with it installed after.
  All of over 3,000 transactions were posted each time, and every withdrawal was paid. A new watcher and a wiped validator replayed the chain, and in the first run a lie after the lapse lost by proof.
  The changed tests are as strict, but for the refusal of the block, which was the bug. Two other tests still require a block with a step back to edition 0 to be refused.
