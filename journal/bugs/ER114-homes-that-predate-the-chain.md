# ER114: Homes that were copied before the chain began can found it again

Status: open

**How it showed.** By reading, while fixing [ER108](ER108-empty-machines-founded-the-chain-again.md). Every machine is lost, and the new ones start from homes that no `configure` or `backup` has touched since the first block. A backup of an earlier release, unpacked by hand into such a home after a first start, likewise goes on with no act.

**Cause.** Those homes are byte for byte the ones that founded the chain.

**What is left to try.** Founding could take an act of its own, so that no empty ledger starts unasked. That adds a step to every first start.

**Test.** `validator.TestEmptyNodesWithNoWitnessFoundNoChainTwice`, expected to fail.
