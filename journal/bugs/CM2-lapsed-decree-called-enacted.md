# CM2: a decree that changed nothing was called enacted

Status: fixed

- **Showed:** a cancel sent after its upgrade printed "enacted" (the command's side of OP10). So did a lapsed change of the game, if the one that came first had the same `--at`.
- **Cause:** the command checked only that nothing was pending, or that something was pending at that height.
- **Fix:** a draft to cancel records what it cancels. `decree send` does not send one that is too late, and succeeds only if the ledger shows the decree's own effect.
- **Test:** `govern.TestALateCancelIsNotCalledEnacted` and `govern.TestALapsedAmendmentIsNotTakenForItsRival`.
- **Cost:** a draft to cancel from an earlier release must be made again. Cancelling, during its pause, a change that only returns a reserve is reported as not shown, though it works.
- **Failed attempt:** the first fix trusted the ledger's cursors, which may be a block or two old. On a busy machine 2 runs of the test in 20 drafted with a used serial, or sent a decree again. Drafts, decrees and rotations now begin with a roll call, which costs up to a block, and a second if a validator is silent.
- **Second reading:** drafted an upgrade, caps, a game and a cancel that would change nothing. Each was refused.
