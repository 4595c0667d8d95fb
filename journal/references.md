# References: paying an invoice once

## The problem

`pay` guessed from statements and a local journal which rows it had paid. It paid twice from a second folder, a second key of one account
or a restored ledger, and refused equal amounts that were new. Only the chain sees every payment, so the chain has to refuse the repeat.

## What a reference belongs to

| scope | for | against |
| --- | --- | --- |
| payer and payee | two payees may both send invoice 1001 | a paid row whose account is edited is a new payment, and goes through |
| **payer** | the edit is refused, with its own outcome | a payer with clashing numbers must add the payee to them |

A wrong refusal asks a question and a wrong payment loses money, so we took the payer. The cell keeps payee, asset and amount. That gives two
outcomes, `duplicate_reference` and `reference_conflict`, and lets a verifier answer from the state with no history.

## On the wire

A bare hash is 16 bytes, and a payee could match it only to invoices that it already lists. Most invoice numbers are shorter than that, so
text of up to 36 characters, a UUID, is posted as it is. Only printable ASCII may be: a statement then never carries a control character, a
change of direction or bytes that are not UTF-8. Other text is hashed. The form is in the tag's flags, so a plain transfer has the bytes that it had.

## The structure

These were weighed on paper. Only the last was built.

| option | why not |
| --- | --- |
| a cell at the hash's own index | the store is dense by region: random indexes would take a chunk each |
| one hash table, with chains or probing | there is no secret to salt it with, so anyone can fill a victim's bucket |
| a Bloom filter for each account | a false hit refuses a real invoice, and it cannot say who was paid |
| a tree for each account and month, dropped whole | no deletes, but four searches for each transfer, and a third more state |
| **a digital search tree for each account, its nodes in one ring** | |

A node is the reference itself, so each costs one cell. Its name is 128 bits of SHA-512, which the guest has as a host call. No path is longer
than 65, whoever chose the names, and a stranger's references are in another tree. The ring is in order of age, so forgetting needs no search,
and new cells are neighbours, which is cheap to hash.

A cell holds its day and not its block. A sequencer does not know which block a transaction will land in, and can still foresee what it writes,
except across midnight.

## The price

A fee on every reference would break a payer that holds no asset 0, or that pays out its exact balance. A free quota for each account
is worth little, since an account costs 100 units. So the first half of the room is free, and then the price doubles every 32nd.

Anyone with an account can fill the free half, 512 MiB of cells, for nothing. Others then pay 1 unit for each reference until those are
forgotten. We accept that: it is no worse than the fee that we would otherwise always charge. To go further costs the attacker 524,288 times
the price that it reaches, and 34 billion units to shut the ring. The fee is burned, or the operator would get its own back.

With a plain count, a ring full of old references would keep its high price until somebody paid it. So a refused transfer also forgets two,
and a reference that takes an old one's place is free.

## Measured

On a shared 32-core machine, one core, with no signatures or hashing.

| | before | after |
| --- | --- | --- |
| plain transfer, 2,000 accounts: the best of 100 runs of 5,120, four times each | 135 to 137 ns | 135 to 142 ns |
| the same among a million accounts | 173 to 183 ns | 171 to 187 ns |
| a referenced transfer, a million from one account (`BenchmarkReferences`) | | 1.3 to 1.5 µs |
| guest instructions for a unit of its work, with all three paths 65 deep | | about 650, of 1,000 |

At 16 units, a reference costs about what a plain transfer does for each unit.

The first version made plain transfers slower: by 15% in noisy runs, and by 5% once `IsZero` no longer copied the 38 bytes of a reference.
Clearing the larger operation only when it is kept, and checking a varint only at its last byte, won the rest back.
