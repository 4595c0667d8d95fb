# Earmarks

**The problem.** Nothing could be paid on delivery. A carrier had to trust the shipper, or the shipper had to pay first.
[The rules](../docs/users/exchange.md#earmarks) began from a design on paper. Only the chosen options were built, so the others were judged
by argument and by counting cells.

## Where one is kept

A challenger is told to have 36 GB, and the largest state took 35.99 of them.

| option | cells added to the largest state | why it lost, or won |
| --- | --- | --- |
| a second ring beside the references, as on paper | 16.8 million, or 3.9 GB | Every challenger would need a larger machine. |
| the 5 spare bytes of a reference's cell | none | The last block, the arbiter and the remainder need 16. Giving up the aliases and the first amount would hide what was paid. |
| **the next place in the same ring** | none | It pays that ring's fee twice, and has room for the reference's text. |

## What names one

The paper gave each a number. But a restore gives numbers out again, so commands would have looked up payer and invoice anyway. Operations now
name those two. That costs a walk of the payer's index, and the sequencer needs the text, which the second cell has.

## How a payee finds its own

| option | why it lost, or won |
| --- | --- |
| read the account's history | A busy account has 90 days of it to read, and a node with short history gives a wrong list. |
| an index in the verifier's memory | Up to 25 million entries that the stated memory does not count, and one more thing to rebuild and rewind. |
| a chain for each account, in the state | No cell of an account has 4 bytes left. New ones would add 319,000 cells, and more with every account. |
| **2²⁰ chains that accounts share** | 65,536 cells. A list passes over the earmarks of four other accounts. |

Nothing is ever unlinked. A link to a forgotten place finds it empty, newer, or of another chain, and the list ends there.
Anybody can lengthen any account's chain with dust, at the references' fee. A page passes at most 8,192, and a look-up by invoice is not affected.

## Running out

On paper a new earmark returned any old one in its cell. In a shared ring that would let any payment move a stranger's money, and lengthen
the path of accounts that use none. So the ring waits behind one that holds money, and anybody may return that.

| how the sequencer finds them | why it lost, or won |
| --- | --- |
| a heap by last block | It must follow every miss, and a new leader must read the whole ring first. |
| **go round the ring, 32,768 places in a block** | It keeps one number. With the ring full a return can wait 512 blocks, and the payer can send it sooner. |

## What the paper's design let through

| hole | mend | test |
| --- | --- | --- |
| A return had to name the remainder. A payer who releases one unit ahead of each could hold up the whole ring for ever. | What has run out is returned whatever remains. | `TestOnlyItsPartiesCanSettleAnEarmarkUntilItRunsOut` |
| `FindReferences` would tell a released client that a returned invoice was paid. | Its amount is only what was released. | `TestAReturnedInvoiceNeverLooksPaid` |
| A program that matches statement lines by reference would take a note for a payment. | A note has no reference, counterparty or amount of its own. | `TestEachPartyReadsListsAndIsToldOfItsEarmarks` |
| A payee's paying key could give away what is earmarked for it, with no limit. | Only a key with full rights can return early. | `TestAThiefWithOneKeyCannotGiveAwayWhatIsEarmarked` |

A wrong guess: that each step could be an event's reason. History keeps a reason in four bits, of which one value was left. A note's step is
now read from its operation.

**Still open.** A reference is remembered from the day of its earmark. So one that is released on its last day can be paid again a day later.

## Prices

The paper guessed 48 gas for an earmark. It costs 32, as a transfer with one alias does, so a frame's counts needed no new field.
`BenchmarkPrices` in `internal/lab/hostile` gave these, with 1.5 million accounts. Each is the faster of two blocks on six cores of a busy
machine, whose host withheld 0.1% of its time. The instructions are the guest's, with every walk counted at its deepest.

| attack | gas each | ns for a unit | instructions for a unit, of 2,400 |
| --- | --- | --- | --- |
| transfers with references | 16 | 109 | 1,782 |
| earmarks | 32 | 80 | 909 |
| releases | 16 | 65 | 412 |
