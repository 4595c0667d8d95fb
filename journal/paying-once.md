# Paying each row of a file once

**Problem.** A run of 500,000 payments can die at any instant, and people then edit the file, rename it, or use the key
for something else before they run it again. A signed transaction may be on a wire or in a sequencer's queue all that time.

**Options.** Only the last was built; the others fail on paper.

| option | why not |
| --- | --- |
| Row *n* always goes under sequence number *first + n / 256* | One other use of the key, or one inserted row, shifts every number. |
| Journal a row after its answer | A crash between sending and writing pays twice. |
| Journal the signed bytes, and resend them | It pays a row that the user has since removed, which is often why they pressed Ctrl-C. |
| Trust the statement alone | History is dropped after about an hour at full rate, and does not show what is in flight. |
| Journal ids before sending; on a rerun, offer an empty transaction under each open number | Chosen. Exactly one of the two is posted, and a verifier says which. It costs one block. |

Rows are matched by content, not place. The reference is part of that: without it, next month's equal invoice under the
same file name would be reported as paid. A changed paid row looks like a new one, so a row for an account with a paid row
missing is refused. The statement stays as a second guard, for a renamed file or a lost journal.

The journal is replaced whole, not appended to. It is written twice in a run of up to a million rows, and a torn tail
needs no handling.

**Twins.** Two programs with one key that signed the same operations under one number made one transaction, and both were told that they had paid.
The body has no spare field, and the chain's rules were not to change.

| option | verdict |
| --- | --- |
| Add an operation that does nothing, with random fields | Complete, in any language. But every transaction would show a failed operation, and cost more bytes and work. |
| Have the sequencer say that it had the transaction already | Kept for signers that cannot do better, as an error. It cannot tell after a lost answer, and a lying sequencer must not be able to make a client pay again. |
| Sign with randomness, and look for one's own R in the block | Chosen for Go. R is posted anyway, so the evidence is the ledger's. It costs a block's download, and only after `used`. |

`pay` takes a twin for its own, unless `--again` is given. At first it signed again like any other command, and then one file that was
started on two machines at once paid every row twice. Its journal keeps ids and not signatures, so a rerun takes a twin for its own in any case.

**Amounts.** `1,250` could be settled by the file's other rows, or by the asset having no third decimal. Both are guesses
that are wrong by a thousand times in a file that two people edited, so it is refused unless the user names the mark.
A bare `1,250.50` in a comma file shifts the cells, which is why every row must be as long as the header.

**Measured** with `go test ./e2e/jobs -full -v`, on 3 million accounts with 2 s blocks, on a shared 32-core machine at a
load of 60 to 85: 500,000 rows took 5.9 s from start to exit at the first try. Off the network, a third of the time was
map misses and a seventh was looking for formulas with `strings.ContainsAny`, which was replaced. Two later runs, at a load
near 200, took 22.0 s and 7.3 s; the slow one was not profiled. Beside 15,000 other operations a second, on 600,000 accounts,
it took 7.4 s. A second file there was interrupted with 159,232 rows taken; the rerun paid the rest, and the payer's balance was right to the cent.
