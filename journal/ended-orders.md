# Ended orders

## The problem

A revocation ends up to 65,535 orders for one unit of work, and removing each costs 4 or more. So they stayed in the book, showed in reads, and over 511 stopped a taker ([RU85](bugs/RU85-ended-orders-stay-in-the-book.md)).
Last blocks and the dead man's switch make that worse: any number end together, with no transaction at all.

## Who removes them

| option | verdict |
| --- | --- |
| Only takers and the owner | The wall, and no event until somebody comes. |
| The rules skip dead orders in one step | A queue can note that all of it is dead, but a wall can use many prices, or end in one live order. |
| The ledger adds a frame to each block | It cannot see the books. An idle chain would seal, back and defend batches for nothing. |
| Every frame sweeps with its spare work | What a frame does would depend on its block, so the preview would be rebuilt at most blocks. |
| A frame with no signatures | It takes no number in the posted order, so its events would have no place in any feed. |
| **A transaction of the operator's that names each order** | Taken. It is an ordinary frame under a key that does not exist, so history, feeds and duels needed no new case. Anybody can send or force the same operation. |

We first meant the operator to run the account's sweep. That looks at live orders too, so a grant of 32 units could have cost the chain 524,000. A name costs 8, and an order with a last block pays 8 more when it is placed.

**An order can be removed in its last block.** The leader previews a frame in the next block, and it often lands in the one after. With removal only after the last block, each taker near a block's end would meet orders that the preview had filled.
Now they are gone before any frame that could land too late. A backlog can still delay a frame further. Then outcomes and work can agree while the trades differ, so a frame's fingerprint also covers which orders had lapsed.

## How they are found

| option | verdict |
| --- | --- |
| A trie or a timing wheel in the state | Each cancel and fill would unlink from a third structure, within the same work. |
| Timers that are left behind by cancels | They grow without bound, or fill a room for free. |
| A heap in each node | Every new leader and every restarted verifier would read all orders, and follow all events. |
| **Four bytes for each cell of a market's pool** | Taken. It costs one more write, and only for an order with a last block. A node scans it, and the table of sweeps and switches, once a block. |

A scan of a million orders, each with a last block and a price of its own, takes 2.9 ms (`BenchmarkFindEnded`). The finder asks the rules' own `ended` about each candidate, so the two cannot disagree.
An attacker can make it walk an account's orders again for each new grant, so the leader gives searches at most an eighth of its time.

## Limits

- Removals get half of a block's work. With all of it, a mass of orders that end together would shut out everybody's cancels. So a wall of over 73,000 lasts a block for each 73,000, in its own market.
- In a flood of revocations or grants, a taker can meet the orders that one of them [has just left](bugs/RU85-ended-orders-stay-in-the-book.md).
- With the operator gone, a forced order clears 511 and a forced `remove_ended` 256, as it would for so many live orders of one lot.
