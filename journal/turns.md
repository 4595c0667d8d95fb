# Turns within a frame

## The problem

Edition 2 ran on one core. The slowest known block for 400,000 a second took about 1.4 s of 2, so no number of cores could defend a million.
[Speculation](marks.md) had not helped, since anybody could switch it off. The worst case had to be bounded by a rule.

Markets depend on each other only through what their traders can afford. Every option takes the money first and pays out last.

## The options

Only the last was built here. The first had a prototype of its executor alone, on Zen 5.

| option | needs | verdict |
| --- | --- | --- |
| Turns of up to 64 frames, with credits kept in the state and delivered by closing frames | a second cap, closers and padding on the ledger, in validators' votes and in the trace; declared fees | Its worst block for a million took 1.40 s on one core and 0.73 on 12. A second reading found ten faults in its rules. |
| The same, with credits applied at once and only *locked*, in a region that one host call empties | a new host call and proof, and a flag in each leaf | No closers, and a turn can be cut anywhere. But every credit in the guest writes a second cell. |
| Serial rules, and a penalty for a frame whose guess was wrong | little | An expiry or a forced transaction can falsify an honest guess, and so void accepted transactions. |
| **A turn is the start of one frame** | nothing of the ledger or the machine | Chosen. Draws fit the guest's memory, and letters exist only in verifiers. It costs three barriers a frame. |

| choice | rival | why |
| --- | --- | --- |
| The header's work is the span, and the width is in the rules' state | `block_span` beside `block_work` | Chunks, votes, the brake and the inbox's share stay as they are. The price is that a width can never fall. |
| A draw takes what there is | a draw that fails | `replace` and market orders need no declared amount, and an unfunded order can stay in the turn. |
| Leftovers pass to the account's next transaction at that desk | none do | Cancel-then-place works by rule. But a turn cut in two can then fail where the whole would not, so only its first part may stay a turn. |
| An expired or misnumbered transaction still draws | it does not | No block can change what the later ones get. |
| A tail in the same frame | serial frames between wide ones | Frames stay full, and a transaction is passed by 255 others at most. |
| 16 groups | a desk for each market | Listed markets shared one pool, so they would have been one desk. Each group's now have a pool, and a sixteenth of the room. |

## Figures

[The manual](#the-speed-of-that) has the runs, on 32 cores without IFMA. In the whole engine, a unit of `combs` went from about 250 ns to 135, and ordinary traffic from 730,000 a second to 1,180,000.
That costs a third more processor time. In the first profile, workers spun for about half of their time.
The executor alone ran the same turns in 1,100 to 1,490 ns an operation on one core, 610 to 690 on four, and 490 to 580 on eight. Twelve gave no more. The first of those is from before draws were prefetched.

**The target of 1.4 s for two million a second is missed:** one run took 2.55 s. One core of that machine takes 250 ns for a unit of `combs`, so a span of 2.85 million alone is 0.7 s.
That block also took about 63 processor seconds, which is 2.0 s of all 32 cores. So there the processors in all are the limit, and no longer one of them. It was not run with IFMA.
Ordinary traffic on 12 markets has a span of 27%, so at two million it would need 6 million, and a width of 8 would not help it.

## What went wrong

- **The first differential test passed with every turn skipped.** The reader took the turn for an extra, so both sides found the frames malformed. The test now counts the turns that were applied.
- **A third of the first run was one slice growing.** The engine sized its record by declared work, which had become a quarter of the real.
- **On one core, the draws ran before anything was prefetched.** That is mended, and was not timed again.
- We feared the barriers. In the first profile, serving took 3.6 s for each of the four markets, of the 5.4 s that the turns took.

## What is left

- The caps `1m` now have a span of 4.1 million, which carries a million with margins. [They have been drilled](million.md#a-million).
- Transfers of listed assets, and transfers with references, are serial.
- The span does not count one busy account, and [an attack uses that](slower-blocks.md). That entry also has the roofline for two million.
- The span charges an ordinary unit as much as the coldest. Only prices that follow a trie's depth could give one market more.

## How a verifier ran one, until one thread took over

The guest runs a turn in order, within its frame, so a bisection game treats it as any other. The executor gets the same state and events on
two cores for each unit of width, or on 3 of every 8 that it has if that is fewer.

| step | a task for each | does |
| --- | --- | --- |
| plan | frame, for 64 at once | decodes, checks the span, and works out what each transaction wants to draw |
| draw | shard of accounts | uses up nonces, and draws |
| serve | group, and each shard's transfers | runs the operations, and posts each change to an account as a *letter* |
| close | shard | delivers its letters in order, and makes new listed balances in spare cells |
| name | frame, if a listed balance was made or freed | works out which cells the rules would have taken |
| lodge | shard, likewise | moves its new listed balances there |
| finish | frame | makes new balances of genesis assets, and runs the tail |

No cell is read in a step that another core writes it in. Accounts are sharded by a secret hash. A core that has done its own tasks takes
any that has not begun, so a helper that is late delays nothing.

## The speed of that

`quayside bench replay`, with 3 million accounts on 32 cores of an AMD EPYC virtual machine without IFMA. Each figure is one run, and the
widths ran in turn.

| traffic | width | gas in a block; span, in millions | figure | runs | processor µs a transaction |
| --- | --- | --- | --- | --- | --- |
| `--mix exchange` | 1 | | thousands a second | 679; 783; 728 | 10.4 to 11.7 |
| the same | 4 | the span is 27% of the gas | the same | 1,178; 1,182; 1,084 | 14.5 to 15.4 |
| `--caps 1m --attack combs`, with the gas set | 1 | 11.4; 11.4 | seconds for the slower of blocks 3 and 4 | 3.07; 2.79; 2.86 | 15.6 to 18.5 |
| `--caps 1m --attack combs --turns 512` | 4 | 13.5; 3.4 | the same | 1.96; 1.66; 1.85 | 21.7 to 24.0 |
| `--attack combs --turns 256`, with 4.1 million signatures, 16,384 frames and 192 MiB | 8 | 22.4; 2.85 | seconds for the slower of blocks 3 and 4 | 2.55; 2.47; 2.81 | 26.8 to 28.7 |

The first two blocks fill the books, and took up to 5.7 s at a width of 1, and 2.9 s in turns.
