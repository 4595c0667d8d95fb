# Aliases, and doubts that are answered row by row

**Problem.** The rules compared references exactly, and the commands made up for that by reading statements. That left a race that no command could close
([CL20](bugs/CL20-a-hashed-reference-in-capitals.md)), and questions about every payment whose text could not be read ([PA63](bugs/PA63-new-invoices-were-refused.md)).
Three flags answered for whole files, and several earlier bugs were a flag that covered more than its user had been shown.

## The rule

| option | verdict |
| --- | --- |
| Fold references in the rules | The guest would need Unicode's tables, frozen for ever, and ids that differ only in case could never both be paid. |
| A `repeat` number hashed into each alias, to pass a false alarm | In a model it paid `1-01` again as `101`: the repeat moves all aliases, and frees those that did not clash. |
| Hashes that the payer makes, and a place `after` | Chosen. An answer passes only the payments before it, and the new payment takes the aliases over. |

- **One index for the chain,** and not one for each account. Its root is in the ring's head, so a payment stores no annex. A name includes the payer.
- **An alias has no day.** It is old when its payment's reference is forgotten. With its own clock it could refuse a transfer for a payment that no read lists.
- **Its ring is twice the references', with the same prices.** A common ring would have let three aliases shorten or crowd out references. No decree changes either size, since a cell's place is its number modulo the room.
  At the default room that raises the worst state from about 17 GB to 25, which costs tens of billions of units in fees to reach.
  It was not made smaller. The worst state was over the stated 16 GB with no aliases, so no size mends that. To stay at 17, references and aliases would have to share the old room, and the free payments of 90 days would fall from 8.4 million to 2.8.
- **No new read.** A reference's cell points at its aliases, so `ListReferences`, which `pay` read anyway, gives them. A takeover then hides nothing from `pay`.
- **Work:** 16 for each. On paths of 64 nodes, which nobody can find, an alias takes 12,708 instructions of the 16,000 that this allows (`TestHeaviestAliasesFitTheStepLimit`).

The first draft ran a reference's numbers together, to save a cell. That made `2027-01-11` look like `2027-11-01`, which it had not before. A hyphen between adjacent numbers keeps them apart, and `INV-1001` still has one alias.

## `pay`

The draft sent each row's answer as its `after`. Sending the place that the check has seen is simpler: the rule becomes "no lookalike since my check", two alike rows of one file need no special case, and a refusal always means that there is a new payment to show.

| where answers live | verdict |
| --- | --- |
| In the file of doubts, as `new` or `paid` | Less to type. But a stale `paid` would pass over next month's equal row, unless answers were tied to the file's version, and then mending one row loses them all. |
| In the payments file, with the place | Chosen. It needs no state, and travels with a copy. It also stayed in its cell for next month's row, so it has [a code](bugs/CL80-an-answer-outlived-its-question.md). |

An answer can have two numbers. Payments with no reference have no number in the rules, so only a transaction's number can cover them. A row with no reference is posted under the first alone, so two machines that were asked at different times still agree on edition 1.

**A spreadsheet's forms are tried, and not carried.** An alias of a number's first 15 digits would make neighbours in a long series look alike, and one of a date's sorted parts would join 2 January to 1 February.
So `pay` hashes each form that a row could have become or come from, and compares those with the aliases that it has listed. Only a cut number has too many sources to try. It is a doubt beside any equal payment whose text is unseen.

**A paid row that has gone** was at first a doubt for any equal row, even `April` for `March`, since a wrong guess pays twice. That stopped everyone who saves each month over the last.
So a whole file that goes on with each series [is a new month](bugs/CL81-a-month-saved-over-the-last.md).

**Edition 0** no longer trades, so its sending in turn and its one paying key are gone. For 90 days its payments are still looked for in the statement. That time used to start again at every upgrade; it now counts only from the end of edition 0.

**Measured** once each, on three cores that also ran the cluster, with 2 s blocks: 200,000 rows like `INV-2027-01-000123`, which have two aliases, to two payees at 200 amounts.

| | release 0.2.0 | with aliases |
| --- | --- | --- |
| the first month | 9.2 s | 18.6 s |
| a second month of the same amounts | refused, after 7.5 s | 19.8 s |

Each such row is 48 units of work, and was 16.

**That time cannot be won back in `pay`.** A block's 1.7 million units hold 35,400 such rows, and held 106,000. In three runs on a busy machine the blocks took 34,680 to 35,275 each, but for a first or last, so posting alone is 12 s.
They took 18.0 s, and 23.1 s and 24.7 s for two more months that were saved over the first, with no doubt. One alias in place of two would miss `INV202701000123`, and the step limit would allow 13 units for each at best.
Of the command's own time, a test for a month's name before the date patterns took the comparison of rows from 1.1 s to 0.8 s. With fewer spellings hashed, that with last month's went from 2.5 s to 1.5 s. Each was timed once.

That price holds natively too. With 300,000 accounts on the same cores, `bench replay --attack` ran its slowest block in 0.85 s for `aliases`, 0.78 s for `references` and 1.46 s for `queues`, once each.
