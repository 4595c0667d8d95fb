# The clock

## The problem

A leader ran each transaction as if the next block took it, and a later one often did. Three of a frame's tags were the block's: its height, the payout cursor, and whether it came first.
So a stranger could reverse others' provisional fills with a deadline, or by paying an account that was not posted yet ([SQ801](bugs/SQ801-a-fill-can-still-be-reversed.md)).
An answer that one could hedge on took as long as posting.

## The design

A chunk names a basis and a lead, and [the ledger derives the tags from those](../docs/contributors/ledger-rules.md#the-clock). The guest only reads tags, so it changed in one place, for young keys.

| option | why not |
| --- | --- |
| a clock that lags the ledger | An order could trade after its last block, and a payer who paid again after one could pay twice. |
| a fixed lead of 10 | In a model, switches of 4, 5 and 9 blocks tripped at once. With 3 none did. |
| refusing a late chunk | A lone sequencer could never post its backlog. |
| new fields in the chunk | Labels have 196 bytes in receipts, in stored chunks, in blocks and in backups, and each reader would need both sizes for ever. The marker had 24 bits to spare. |
| a first frame only at a block's start | A leader cannot know which chunk that will be. |
| followers that work out the tags | A follower can lack the basis when the step commits. So the log has the tags, in 19 bytes for each stamp. |
| one stamp for a batch | Gas is known only once it has run, and a batch can be three blocks' worth. So the lead is chosen for each frame, and a chunk is cut when it rises. |
| adding the lead to the blocks in which cancels go first | Not needed: a cancel that is forced in the first half of those is due before they end, and the clock cannot pass its due block. |

A leader keeps no record of where its first frames went. The next step has one exactly if the last step's basis is below the block of the last first frame that is posted. A new leader reads both from the log and the ledger.

## What else had assumed one tag for a block

- A first frame can follow a key in the same block. The verifier's engine allowed for that already. Its mending, the followers' replica, the sequencer's posted state and the audit checked a whole block's signatures against the state before it, and would have skipped a frame that the guest runs.
- Two first frames can follow a key within its block and the next, so keys stay young for one more. The upgrade's own frame must age keys as edition 3 does: a waiting frame has paid for no more, and a verifier checks no fewer.
- A hollow block kept one set of tags.
- The idle chain's frame went ahead of every chunk, at a height that anybody could work out. It now waits for a marker.

## The brake

A backlog is counted in blocks at the safe limit, less a chunk for what a block wastes, and a full one must fit the longest lead. At the default caps that takes 30% from the frames that may wait, and nothing from the gas.
If the caps are over 1.5 times the safe limit, the leader admits less than four blocks of them, and names a longer lead for the same traffic.

## What it costs

A last block ends things two blocks early, and one more for each whole block of backlog [after the first](bugs/SQ950-load-alone-could-cause-a-miss.md).

## Outcomes in receipts

The leader writes each outcome and fill beside its ticket, and links carry them as a few bytes. Every receipt has them: asking for them would have needed a flag through the gate, the router and the vouchers, to save little.

A client must learn when they no longer hold. A count of resets would not do, since each node rebuilds its preview by itself. A count in the log would be late, since a mark is written before its block is run.
So a receipt names the last block that the leader's preview had been compared with, and a reset the block that it starts from. A miss in a later block resets every node's feed from at least that block.

`BenchmarkLeader -draft -accounts 300000 -txs 1500000 -rate 250000`, on two crowded cores from which the host withheld under 0.5%. Nanoseconds a transaction, in two runs each:

| | the `frame` stage | the rules | processor time in all |
| --- | --- | --- | --- |
| edition 3 | 461, 403 | 1,624, 1,296 | 5,442, 5,784 |
| the draft, with stamps | 420, 428 | 1,137, 1,337 | 6,161, 5,530 |
| and with outcomes | 592, 556 | 1,520, 1,412 | 6,324, 5,549 |

A stage's time includes its waits for a core, so only the first column shows a difference that is above the noise. A third round shared its cores with tests, and is left out. The rules' thread records only fills and their fees.

### A second attempt

A transaction that was sent again got its ticket and no outcomes. Now the leader writes each frame's into the log, and the stage that answers looks them up by ticket.
A lone `ok` takes one byte there, and a fill what it does in a receipt. These lost by argument:

| option | why not |
| --- | --- |
| a table in the leader | A failover is when it is needed. |
| each follower records its own | Its rules' thread would copy every outcome and fill, and it cannot tell which the leader had withheld. |
| giving them after a rebuild too | The client may have seen that reset already, and would wait for no other. |

`bench cluster --rate 100000 --duration 45s --faults --gateways 2 --verifiers 1 --ledger 4` then killed the leader, on 32 cores from which the host withheld 4 s. All 4.5 million requests had outcomes,
none changed, and the longest wait was 222 ms. What the larger entries cost at a million a second was not measured.

## Checks

- Three scripts that had reversed fills, with release 0.4.0's Python client, ran on a devnet of the draft with 2 s blocks. None of 332 orders' outcomes changed, and no node had a miss or a reset.
  A quote that named the fourth block had ended when it was taken just before that block.
- Each of these, put into the code, failed a test: no limit from the due block; keys that age as in edition 3; a lead of 9; a backlog counted at the caps; a first frame at each new basis; a marker for the whole inbox; an engine that learns keys only between blocks.
- The promises' checker reads each block's clocks from a verifier, since it sees no tags. With `-init-flags '--set edition=4'`, `dead-man`, `calm` (with a dispute) and `busy-leader` broke nothing.
  `expiring` stopped at its start: it needs an order to run out of gas after an outage, and on the draft that one had enough.
- `bench cluster --set edition=4 --accounts 50000 --rate 8000 --duration 50s --ledger 4 --verifiers 1 --gateways 1 --faults`, on two cores with no time withheld, killed the leader, a validator and the verifier.
  Its audit found nothing in 400,000 requests, and no sequencer counted a miss or rebuilt its preview. Accepted took 5.4 ms at the median and 44 at p99, and posted 1,152 and 2,133.
