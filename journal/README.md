# Journal

One entry for each design decision: the problem, what was tried, with its numbers, and why one option won. Figures are those of their day,
and [the manual](../README.md#documentation) has the current ones.

| area | entry | question |
| --- | --- | --- |
| disputes | [dispute-designs](dispute-designs.md) | Which of four games keeps a fixed bound in 200 slots a block? |
| | [dispute-game](dispute-game.md) | What changed when the game got money and a pool, and can its simulator be trusted? |
| | [dispute-cluster](dispute-cluster.md) | How did attacks go on a real cluster, and why did one win? |
| | [dispute-starved](dispute-starved.md) | What does a verifier do first when it is short of processor time? |
| | [machine-and-image](machine-and-image.md) | How does one Go source run both natively and one step at a time? |
| | [trace-witnesses](trace-witnesses.md) | How does a verifier answer 511 duels at once? |
| | [safety-left](safety-left.md) | How many blocks of safety are left during a duel? |
| | [independent-reading](independent-reading.md) | What did a reader who wrote none of the protocol break? |
| exchange | [exchange-cells](exchange-cells.md) | How are accounts and books laid out in 64-byte cells? |
| | [work-units](work-units.md) | How is an operation's cost counted? |
| | [hostile-operator](hostile-operator.md) | Which caps stop an operator from outrunning a verifier? |
| | [state-limits](state-limits.md) | What can still be made to grow for nothing, and how far? |
| | [rules-upgrades](rules-upgrades.md) | How does one release replay a chain through a change of rules? |
| ledger | [ledger-engine](ledger-engine.md) | Why CometBFT's consensus, without its node? |
| | [ledger-state-machine](ledger-state-machine.md) | How are blocks, chunks and the inbox kept cheap and bounded? |
| | [ledger-old-disk](ledger-old-disk.md) | When may a validator that may have forgotten its votes sign again? |
| sequencer | [sequencer-log](sequencer-log.md) | What do the sequencers replicate, and where is it stored? |
| | [an-hour](an-hour.md) | Does memory stay flat for an hour, and is three a second as prompt? |
| | [sequencer-old-disk](sequencer-old-disk.md) | How does Raft stay safe on an empty or old disk? |
| verifier | [verifier-stages](verifier-stages.md) | How do moves avoid waiting behind replay and reads? |
| | [replay-engine](replay-engine.md) | How does one journal serve restarts, proofs and disputes? |
| | [one-state](one-state.md) | How does a verifier keep four states in the memory of one? |
| | [exchange-execution](exchange-execution.md) | What is left to gain in the one thread that executes? |
| | [signature-checks](signature-checks.md) | How cheap can a signature check be, with IFMA and without? |
| | [history-store](history-store.md) | Why is history a log, and not a key-value store? |
| users | [client-failover](client-failover.md) | What does the Go client do when nodes or other programs get in its way? |
| | [typescript-client](typescript-client.md) | How does one client serve Node and browsers? |
| | [paying-once](paying-once.md) | How is each row of a file paid once, whatever happens to the run? |
| | [explorer](explorer.md) | How are 200 rivals shown at a glance? |
| | [operating](operating.md) | How is a cluster founded, and its certificates trusted? |
| testing | [audit-design](audit-design.md) | How is a run judged from outside, against each promise? |
| | [what-broke](what-broke.md) | What broke under faults? |
| code | [design-review](design-review.md) | Which warnings hid a fault, and what was written twice? |
| speed | [baseline](baseline.md) | Which commit is speed measured against? |
| | [cluster-speed](cluster-speed.md) | Where was the cluster's bottleneck, after each fix? |
| | [brief-day](brief-day.md) | How did a day of faults, the ceiling and 50 verifiers go on separate machines? |
| | [separate-machines](separate-machines.md) | What gave way over three sites, on thin links and in crowds, and why does every socket ask for BBR? |
| | [thirty-million](thirty-million.md) | What do 30 million accounts and 20,000 connections cost a cluster? |
| | [load-generator](load-generator.md) | How does a load keep its schedule and account for every request? |
| | [load-traffic](load-traffic.md) | How is traffic made that succeeds, and signed cheaply? |
