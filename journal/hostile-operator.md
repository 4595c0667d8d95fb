# Caps that an operator cannot use to outrun a verifier

## Time

`bench replay --attack` fills every cap at once, and ignores the cap on bytes. Seconds a block, as the mean of six, on 8 cores of a quiet
Zen 3 machine with no vector path. One run each; a block is 2 s.

| caps on signatures and work | signatures | keys | sweeps | cancels | transfers |
| --- | --- | --- | --- | --- | --- |
| 524,288 and 2,097,152 | 1.99 | 2.29 | 2.20 | 2.24 | 2.77 |
| 420,000 and 2,800,000; [cheaper false frames](signature-checks.md); the mirror beside execution | 1.30 | 1.55 | 1.54 | 1.55 | 2.36 |
| and a transfer costs 2 units, not 1 | | | | | 1.67, 1.66 |

So the first defaults did let an operator outrun a verifier. A run's first block takes up to 3.5 s, because nothing overlaps it, so
it is the sustained rate that is bounded. The margin is a sixth, and the history index is not in these figures.

The caps allow honest traffic 210,000 signatures a second, and about 265,000 exchange operations at 5.25 declared units each.
**500,000 operations a second is not safe.** It needs 5.3 million units, and the slowest orders took about 0.5 µs a unit on the one
thread that executes, which is 2.6 s. Honest orders cost under half of that, because their trees are shallow and warm. Closing the gap needs a price that
depends on depth, which [fixed prices](work-units.md) rule out, or a larger verifier, for which genesis can raise the cap.

## Memory

The sweep attack showed that nothing bounded the state. An operator could rest hundreds of thousands of orders a block, at up to ten
cells each, and its fees for keys and withdrawals go to its own account. Verifiers would run out of memory within a window.

| option | why not |
| --- | --- |
| fees alone | the operator pays itself |
| a deposit held for each order | changes every balance that a client sees, for a case that should never arise |
| a minimum balance, checked when placing | the same money can move from account to account |
| a cap alone | one-cent bids would fill it, and shut the books for everyone |
| **a cap, and a fee once it is half used** | chosen |

Ordinary traffic never meets the fee. A user who fills the books pays it on each order of the second half: 2 million times with
plain orders, or about 230,000 times with a price of its own for each. The operator fills them for nothing, but gains no more than by censoring.
Cancels and transfers need no room. A full outbox would block withdrawals, so each forced transaction may pass it by one. That is at most 64
a block, far fewer than the ledger can pay.

A transfer or a fill may need cells for an asset that the receiver never held, and refusing those would block payments. They are bounded
by accounts times assets, but are the largest term, and cost the sender nothing. So the worst state is bounded and
[can be sized for](../docs/contributors/replay.md#memory-and-disk), but at 13.5 GB it is over the 8 GB that ordinary use must keep to.
