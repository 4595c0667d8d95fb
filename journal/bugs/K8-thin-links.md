# K8: on thin links, full blocks cost honest proposers their turns
Status: partly fixed

**How it showed.** It was an admitted limit of assumption A2. On a chain of whole chunks, a proposer learnt what its links carry only by losing a turn. With references, a validator had one block time to fetch a full block.

**Cause.** Round 0 ended on a fixed clock, whatever was on its way.

**Fix.** [Round 0 now waits](D17-late-validators-lost-turns.md) up to 8 block times longer for a block that is arriving, and for a validator that is fetching. A proposer whose full block was waited for offers less data next time.

**Tests.** `TestABlockThatIsStillArrivingIsWaitedFor`, `TestAFullProposalThatWasWaitedForShrinksTheRoom`.

**Cost.** Thin links slow the ledger, where they used to lose rounds.

**What remains.** By calculation, with seven validators and 2 s blocks: a validator must fetch seven full blocks in about 30 s, which is 40 Mbit/s at 20 MiB, and 220 at 112 MiB, where it was 470.
A proposer of whole chunks must send 28 MiB to six peers in 18 s, which is 80 Mbit/s, or it loses one turn. Below those speeds A2 fails, and `limits.block_bytes` must be lowered.
Honest proposers could name less while a peer is behind, but a faulty one could then throttle the exchange by posing as behind. That was not tried.
