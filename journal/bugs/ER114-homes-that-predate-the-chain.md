# ER114: Homes that were copied before the chain began can found it again

Status: partly fixed

**How it showed.** By reading, while fixing [ER108](ER108-empty-machines-founded-the-chain-again.md). Every machine is lost, and the new ones start from homes that no `configure` or `backup` has touched since the first block. A backup of an earlier release, unpacked by hand into such a home after a first start, likewise goes on with no act.

**Cause.** Those homes are byte for byte the ones that founded the chain.

**Fix.** A node that starts over a day after its genesis was made signs no block 1, unless `data/first-start` exists. That file is lost with the blocks, where a setting would be copied with the home.
`validator.TestEmptyNodesFoundAnOldChainOnlyIfTheirOwnersSaySo` shows it.

**Cost.** A late launch takes one more step, which `status` names.

**What is left.** A chain that loses every machine on its first day: `validator.TestEmptyNodesWithNoWitnessFoundNoChainTwice` is expected to fail.
Asking for the file at every launch would close that, and stop every script that follows a released guide.

Second reading, of the code alone: nothing new was found.
