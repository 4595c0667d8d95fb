# GM108: While every block was slow, withdrawals were paid only by luck

Status: fixed

**How it showed.** A model tester found it, on 80eb7e1. With each block taking 8 s, a final withdrawal was unpaid after 20 blocks.

**Cause.** The payer skipped a block if the node was stale. After a silence it is, until a roll call that comes just too late.

**Fix.** It skips only old blocks that stream past, and offers once for each new tip however far behind it is.

**Test.** `verifier.TestAStaleChallengerStillPays`.

**Cost.** A node that is catching up may offer payouts that the ledger refuses.
