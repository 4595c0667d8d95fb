# K8: on thin links, full blocks cost honest proposers their turns
Status: partly fixed

**How it showed.** It was an admitted limit of assumption A2. On a chain of whole chunks, a proposer learnt what its links carry only by losing a turn. With references, a validator had one block time to fetch a full block.

**Cause.** Round 0 ended on a fixed clock, whatever was on its way.

**Fix.** [Round 0 now waits](D17-late-validators-lost-turns.md) up to 8 block times longer for a block that is arriving, and for a validator that is fetching. A proposer whose full block was waited for offers less data next time.

**Tests.** `TestABlockThatIsStillArrivingIsWaitedFor`, `TestAFullProposalThatWasWaitedForShrinksTheRoom`.

**Cost.** Thin links slow the ledger, where they used to lose rounds.

**What remains.** `TestAProposerKeepsItsTurnHoweverSlowlyItsChunksCome` is expected to fail. No wait can mend it for every link: a validator that is silent on purpose looks the same, so an endless wait would let one halt the ledger.
With seven validators and 2 s blocks, a validator must fetch seven full blocks in about 30 s. That is about 100 Mbit/s at 20 MiB. One that has just reconnected is not waited for until it has caught up.
A proposer of whole chunks must send 28 MiB to six peers in 18 s, which is 80 Mbit/s, or it loses one turn. Below those speeds A2 fails, and `limits.block_bytes` must be lowered.
Honest proposers could name less while a peer is behind, but a faulty one could then throttle the exchange by posing as behind. That was not tried.

That wait is now long only [while a dispute needs the turn](CN11-one-late-validator-paused-the-ledger.md). By reading, that widens this bug a little: outside disputes a validator has about 18 s for seven full blocks, and not 30. One between those speeds can be far behind when a dispute begins, and is not waited for until it has caught up. The README's figure covers that.
One more rule was weighed on paper: while a move waits, refuse a block from whoever made one of the last four. That leaves at most two faulty blocks in any five, on any link. But A2 asks for two in seven, and the window's 800 blocks rest on that: 256 sound blocks would take 427, where 387 are allowed.

Second reading: the first figure, 40 Mbit/s, was calculated, and left out that a waiting node asks several peers for one chunk. With mock peers behind one shared link, a full block took 11 to 15 s at 40 Mbit/s, 4.3 to 4.8 s at 84, and 1.2 s at 200. The manual now asks for 200.
Asking other peers later would let two that stall hold up fast links for longer, and two that send wrong bytes can triple the traffic in any case. So that was left.

The sizing of proposals that this fix added applied only to whole chunks. It was deleted once no block could be made with those.
