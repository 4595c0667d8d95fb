# SQ800: a near deadline reversed other traders' fills

Status: fixed. [SQ801](SQ801-a-fill-can-still-be-reversed.md) is what is left.

**How it showed.** A model that tried release 0.4.0 as a market maker sent an `ioc` order 40 ms before a block, with that block as its last. The feed showed a fill, and the ledger
posted `expired`, 10 times of 10. Another trader was told `unfilled`, and then traded. A quote with that last block voided the fill of a taker with default settings, 8 times of 8.

**Cause.** A preview runs everything as if the next block took it. What comes late goes in the one after. Reading the rules for other uses of the height gave two more ways:

- An order that may rest, from an account whose dead man's switch ends with the next block. It needs no deadline of its own.
- A follower that had the leader's `remove_ended` before it had the block. It ran that a block early, so the order stayed in its book.

**Fix.** The leader refuses, as `TOO_SOON`, what has a deadline between its own last block and the last that could take it. A follower runs the leader's own
transactions, and all after them, above the height that they name.

| option | why not |
| --- | --- |
| refuse for good | Clients of 0.4.0 resend the same bytes, and the nonce would never be used. Once the block has passed, every preview foresees `expired`, so it is accepted. |
| accept as soon as the leader has the last block | A follower may lack that block, and would show the fill. So it waits for one more. |
| hold it in the leader until then | A cancel behind it would wait for up to 6 s, with no answer. A refusal lets the client put an empty transaction in its place at once. |
| refuse a short `cancel_after`, or count the backlog against a switch | A switch protects its owner, and makers with one of four blocks would be shut out under load. |
| let a client give up any transaction that is called too soon | One dishonest gateway could then void cancels. Clients give up only those that name a last block. |
| a new verdict on the link between nodes | A node of 0.4.0 would drop the link. It travels as an overload with a number. |

**Cost.** A client of 0.4.0 that names such a deadline holds up its key's later transactions for up to two blocks and the backlog. The posted state lists the near switches after each block.

**Tests.** `leader.TestNoDeadlineReversesAFillThatMissesOneBlock` has eight tricks, each refused with one block and harmless with two. The others are in `deadlines_test.go`, and two
stories are in the clients' table of cases. Five older tests made a transaction expire by naming the next block. They now name the one after, and the ledger skips one more.
