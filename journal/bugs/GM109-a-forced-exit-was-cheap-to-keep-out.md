# GM109: Under a long window, deposits at the plain fee kept a forced exit out

Status: fixed

**How it showed.** A model tester found it, on 80eb7e1. One depositor who sent 64 deposits a block kept a forced withdrawal out for as long as it went on, at 32.5 times its fee, where 52 are promised.

**Cause.** A long window halves `inbox_work`, so a forced transaction takes 1/32 of the intake, and was priced by that. The halved floor has no room for more.

**Fix.** A proposer prices the oldest lone forced transaction as one slot of its lane, however few a block takes. Each becomes the oldest in its turn. That is no rule of the ledger, so it holds under every edition.

**Test.** `ledger.TestASmallIntakeMakesAForcedTransactionNoCheaperToKeepOut`.

**Cost.** A transaction that needs a block's whole intake waits for a block with no forced one, unless it tips.
