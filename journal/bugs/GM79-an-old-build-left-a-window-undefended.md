# GM79: a challenger without the next image left a window undefended

Status: fixed, within a stated limit

**How it showed.** As the limit of [GM78](GM78-an-upgrade-stopped-a-challenger-unannounced.md). It stopped at the upgrade's block, with a window of periods undecided and its stake in play.

**Wrong guess.** GM78 held that it could not go on, since only the new release knows how later blocks hash. But it need not know: each block carries the validators' hash of the state before it, so a difference stops it one block later.

**Fix.** A challenger goes on applying blocks to its ledger state, and playing, for as long as the old image judges. It replays nothing after the switch, saves nothing from it on, and does not brake. So the new release starts from a checkpoint of the old rules.

**Test.** `verifier.TestAChallengerWithoutTheNextImageDefendsTheOldPeriodsToTheirEnd` backs the period that the switch ends, restarts, and beats a false root. Its first run failed as the old code does, since a new node follows on another copy of the state than the one that I had marked.

**The limit.** The next release must leave the ledger's own rules alone until the hold ends, as `CONTRIBUTING.md` now asks. Nothing enforces that. The node still defends no later period.
