# PR6: the largest state passes the stated memory

Status: open

**How it shows.** The largest state that fees can buy does not fit in the 16 GB that earlier releases promised. Today's 36 GB leaves out refunds and forced withdrawals that pass a full outbox.
A model found it by reading: item 14 of [the contradictions](../one-list.md#the-contradictions).

**Cause.** `WorstCells` has grown since edition 2. It also counts only `room.outbox` withdrawals, and `exchange.TestAFullOutboxStillLetsAForcedWithdrawalOut` shows one more getting in. The test below checks the estimate against 16 GB, and builds no state.

**Test.** `genesis.TestTheLeastMemoryHoldsTheWorstState` is expected to fail. It was not staged on real processes, and no fix was tried.
