# Validators that lie, and an operator who posts bad frames

The promises allow two dishonest validators of seven, and any operator. The [closing check](closing-check.md) could test neither under the audit:
the tools could only make validators fail or censor, and the audit called any bad frame a broken promise. [The promises page](../docs/evaluators/faults.md#cheats) has the five faults that now exist.

## How to make a validator lie

| way | why, or why not |
| --- | --- |
| Switches in the node | Dishonest code would ship on the production path. |
| Two honest processes with one key, each linked to half the peers | It needs no code, but each twin hears no quorum, so its guard never lets it sign. It also gives no false receipts or answers. Not built. |
| A proxy between nodes | The links are encrypted with the validators' keys. It would be a second implementation of them. Not built. |
| **The real node, with its reactors and its HTTP handler wrapped** | Chosen. The node has two hooks that do nothing, and every lie is in `lab/rogue`. |

The rogues do not talk to each other. Each works out the same twin of a block, and the same false number, from what it sees.

The audit must not excuse too much. So the record says beforehand which node will give wrong answers, and which chunks are bad, and only those are excused.
The bad frames still go through the model, so a verifier that applied one would be caught. The test judges the same record again without those notes, and wants it broken.

## What gave way

**A proposer could strand every validator that ever fell behind.** Votes are for a block's hash and for the hash of its 64 KiB parts. A record keeps only the bytes, and a reader cuts them again.
CometBFT lets the last part be empty. So a proposer could pad a block to fill its parts exactly, and add an empty one. Honest validators decided that block, and nobody could cut it the same way afterwards.
We found it by reading, while fixing the next fault, and then taught the rogue. An emptied validator stuck at block 48 of 585 with `commit blockID mismatch`. By the code, a node that restarted on such a block would call its disk damaged.
The release before has the same code. Validators now vote against such a proposal.

**A reader took a block with a flipped bit.** A block's hash leaves out some of its encoding, such as the round of the commit inside it. Transactions could not be changed this way, but a validator that was
moving to a checkpoint or catching up would have failed on it. Readers now check the parts' hash too. That check is safe only with the fix above: alone, it would have let one proposer stop every verifier.
The old fuzz test compared block hashes, on block 1, which has no commit inside. It now compares bytes, on block 2, and failed on 67 of its seeds before the fix.

**A peer could fill the log.** Each contradicting vote was two lines, and a rogue can send any number. They are now limited to one a second after the first hundred.

## What it costs

With 2 s blocks, the rogues that signed twice once kept anything from being posted for 6.8 s. We think that both had their turns in a row, and each round waited out its timeout.
`chaos` allows 8 s, so such a run can come close to failing, by design. False receipts never made a block name a chunk that an honest node lacked: peers had fetched it first.

## Runs

Seven validators unless a row says otherwise. Runs 1, 2 and 6 shared a busy 32-core machine; the others had 2 to 6 cores of an 8-core Zen 5 virtual machine.

| run | seed | a second | blocks | faults | result |
| --- | --- | --- | --- | --- | --- |
| 1 | 5 | 1,000 | 0.4 s | each of the five | **failed**, in the tools. Two lies were never told, since consensus sends through the peer that it is first given. The audit expected a repeated transaction in a provisional feed. |
| 2 | 5 | 1,000 | 0.4 s | signing twice, hurrying, then all four lies | passed. One height took four rounds. |
| 3 | 1401 | 10,000 | 0.5 s | each of the five, all at once, then a forced exit | passed; 1.6 million transactions, 25 bad chunks posted, p99 of 1.9 s |
| 4 | 1402 | 20,000 | 2 s | three lies, all four, then bad frames with a killed leader | passed; 4.2 million, p99 of 5.3 s |
| 5 | 6 | 200 | 0.4 s | the test, ten times, with four validators | **failed once:** the flipped bit |
| 6 | 5 | 1,000 | 0.3 s | signing twice with miscut twins, then an emptied validator | **failed:** it never rejoined |
| 7 | 6 | 200 | 0.4 s | as run 5, with the fixes | passed ten times |
| 8 | 5 | 1,000 | 0.3 s | as run 6, with the fixes | passed; it was ready 5.7 s after its start. 22 of 123 blocks took more than a round. |
| 9 | 1403 | 10,000 | 0.5 s | as run 3, with the fixes, and then an emptied validator | passed; 1.9 million. A second cluster shared the 8 cores: 1.8% were refused, and under all five the ledger made 40 blocks in the time of 50. |
