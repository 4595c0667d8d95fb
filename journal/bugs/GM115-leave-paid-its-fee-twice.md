# GM115: `leave` that was repeated within a block paid its fee twice

Status: fixed

**How it showed.** A model tester found it, on 80eb7e1. The command was stopped as it forced its withdrawal, and given again before the next block. The money left once, for two fees.

**Cause.** It waited only for what was in the inbox, and could not see the pools. When its twin overtook it, it carried the same transaction again.

**Fix.** It plans from one look at the inbox, and forces only if nothing has come since, as [other commands do](PA103-a-forced-payment-was-repeated-within-a-block.md). A deposit for the withdrawal fee has no such number, so it first lets three blocks pass.

**Test.** `jobs.TestLeavingTwiceWithinABlockPaysOneFee`.

**Cost.** Three blocks, if it must deposit.
