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

## The chain decides

**Problem.** All of the above kept one folder's runs apart. A copy of the file in another folder paid twice once the statement's last 50,000
lines had moved on, and two keys of one account never saw each other. A restored ledger was told "2 of 2 rows are paid" by the journal, and
next month's equal retainers were reported as paid. Edition 1 gives a transfer a reference, which the rules refuse to take twice from one account.

**The journal stays, as a cache.** Each run asks a verifier about every transaction in it again. Deleting it outright would lose three things that
references cannot give: which transaction paid a row, that a paid row has left the file, and the numbers under which a killed run may still pay a row that the user has since removed.

**Shared references.** The rules scope a reference to the payer, so that a changed payee is caught. But files give `April` to everyone.

| option | verdict |
| --- | --- |
| Always add the payee | A changed payee is a new payment again, and `transfer --reference` and the clients would not meet `pay`. |
| Add the payee where the file repeats a reference | A row's reference then depends on its neighbours, so part of a file pays again. |
| Number them: `April#2`, `April#3` | They could be listed from the state. But two machines with different subsets number one row differently, and both pay. |
| The first to be paid gets it plain, and the rest wait for that and add the payee | Chosen. Who was first is a fact of the chain, so all machines agree. It costs one block. `TestRacingMachinesPayEachRowOnce` races three. |

**Rows with no reference** are sent under their own contents, so the chain guards them too. It cannot tell next month from a repeat, and nothing can,
so the run asks. Asking at every repeat would break "give the same command again", so an untouched file continues its run, for up to an hour after its end.

**Spellings.** A spreadsheet saves invoice `00123` as `123`. Folding references before they are sent would cost no lookups, but statements would show text
that nobody wrote, and the libraries would have to fold too, though some ids are case-sensitive. So `pay` sends what the file says, and looks up the other
cases and paddings. Sampling those in large files would be quicker, and was not taken: whether a row is paid twice should not depend on its file's size.

**On the old rules** only a key's sequence can keep two runs apart. So one key may pay, and a run that is overtaken reads the
statement again. At first only the first transaction went alone. Two files that overlapped only past their first 256 rows could then interleave, and a test
that takes the run's second number paid a row twice. Now each transaction waits until the one before is accepted. Saving the journal before each would
write it 2,000 times for 500,000 rows, so the ids are worked out ahead and saved once. Waiting for `posted` instead would allow only 256 rows a block.

**Measured:** 500,000 rows on 500,000 accounts with 2 s blocks, from start to exit, the release before and this one alternately, once each, on a shared 32-core machine at a load of 35 to 100.

| references like | lookups for a row | before | first try | with the trie's top read once, and tables sized ahead |
| --- | --- | --- | --- | --- |
| `invoice a100000`, on an account with none | 4 | 5.5 s, 4.3 s | 11.2 s | 7.4 s |
| `Invoice b100000`, after 500,000 others | 4 | 4.5 s, 4.7 s | 17.3 s | 13.5 s |
| `100000`, after a million | 6 | 4.0 s, 4.4 s | 19.6 s | 15.6 s |
| `April` on every row, after 1.5 million | 1, twice | | 14.1 s | 14.3 s |
| a paid file again, with its journal; without | | | 2.7 s; 12.5 s | 2.7 s; 8.4 s |

So it is two to three times slower than it was. Most of that is lookups, and a third of the verifier's time in them is `fork.readAnchor`: the head
state is a branch, which takes a lock for each cell. A read of many cells under one lock is the next thing to try.
