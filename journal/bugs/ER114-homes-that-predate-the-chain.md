# ER114: Homes that were copied before the chain began can found it again

Status: fixed

**How it showed.** By reading, while fixing [ER108](ER108-empty-machines-founded-the-chain-again.md). Every machine is lost, and the new ones start from homes that no `configure` or `backup` has touched since the first block. A backup of an earlier release, unpacked by hand into such a home after a first start, likewise goes on with no act.

**Cause.** Those homes are byte for byte the ones that founded the chain.

**First fix.** A node that starts over a day after its genesis was made signs no block 1, unless `data/first-start` exists. That file is lost with the blocks, where a setting would be copied with the home.
`validator.TestEmptyNodesFoundAnOldChainOnlyIfTheirOwnersSaySo` shows it.

**Cost.** A late launch takes one more step, which `status` names.

**What that left.** A chain that loses every machine on its first day.

**Second fix.** Block 1 always needs a file in `data/`. The guide creates `first-start` for the launch, and its `install_node` copies no `data/`.
`validator.TestEmptyNodesWithNoWitnessFoundNoChainTwice` and `operate.TestOnlyTheLaunchTellsAMachineThatTheChainIsNew` failed before.

To ask for nothing but `first-start` would stop every script that follows a released guide, and every home that runs where `init` made it.
So `init` leaves `data/new-chain`, which counts for a day. If `init` wrote `first-start` itself, an old script would carry that to new machines for ever.

**Its limit.** Whoever copies either file to the new machines tells them that the chain is new. A script from 0.4.0's guide does so on the first day, unless `configure` has run.

Second reading, of the first fix's code alone: nothing new was found.
