# Judging a run from outside

**Problem.** The load generator checked balances by running the same rules as the nodes, so a wrong rule would pass.
And a 20-minute run is 48 million transactions, too many to hold as requests and answers.

| question | options | choice |
| --- | --- | --- |
| What is recorded? | an event type for each promise; every call as its two protobuf messages | The calls. A new check needs no new format, and can be run on old records. It costs 320 bytes a transaction. |
| How is it judged? | one pass that steps the model to each read; three passes | Three. Reads from a lagging node arrive out of order, so one pass would need old states. |
| Where do true roots come from? | the verifiers' agreement; the liar's word; a clean run of the rules | The clean run. Verifiers that restart the same way could share an error. The model cannot hash, as the layout is not documented. |
| How is a forgery known? | check every submitted signature; the sender marks it | The mark. Whatever is posted has its signature checked anyway. |
| What cuts a link? | a proxy library; 170 lines | Our own, since a fault is a rule over (from, to) and must hold bytes as TCP does. |
| What fills a disk? | a small tmpfs; a limit on file size | The limit, which needs no privilege and tears a write at any offset. Real `ENOSPC` was tried on separate machines. |

The model was written from `docs/users/exchange.md` and `docs/programmers/signing.md` without reading the rules. It agreed with the verifiers on
the first run, and on 6 million transactions with 20 kinds of outcome in each set of 51 seeds. Never reached: `more`,
`too_many_orders`, `state_full` and the crowd fee. The one gap in the documents is which orders a cut-short `cancel_all` removes.

Every field of a read is compared. So when the API gained `opened_account`, all 51 seeds failed READ-1 until the model learnt it.
That is the price of noticing a field that nobody checks.

On 8 cores, 20.2 million transactions over 3 million accounts took 3 min 44 s and about 4.5 GB.

## Closing the gaps

A fresh list of what the documents promise had six things that no record was judged against.

| gap | options | choice |
| --- | --- | --- |
| Room and the crowd fee | take the rules' word for `state_full`; count the room in the model | Count it. The documents did not say what a "cell of a book" is, so this part was written after reading the rules, and is less independent than the rest. The model counts shared hex digits between neighbouring prices, where the rules keep a trie. |
| Book feeds | compare at block ends; play the reader at both ends of each message | Play the reader. A message can end within a block, and a missing change shows only against the book before it. |
| Filtered feeds | check only what was sent; work out what should have been | Work it out, for the filters that the first pass finds in the record. Otherwise an empty feed would pass. |
| Proofs | call the client's check; hash the path again | Hash it as the schema says, and compare the cells with the model at that batch's end. |
| The provisional feed | outcomes must equal the posted ones; they must, or be withdrawn | The second, since an overdue inbox item rightly changes them. One run with the sequencers apart had 151 that differed, and none stood too long. |
| When a key was revoked | the block's time; what ledger nodes said afterwards | What they said. Runs step the clocks, and a lagging node alone proves nothing, so it takes more of them than a quorum can do without. |

All six held on their first run. PAY-4 used to count every forced withdrawal in a block that placed any item at its deadline. It now follows the
markers item by item, and a run that ends with a user leaving counts exactly one.

Pieces are now compressed a megabyte at a time, on another goroutine than the clients'. We expected 20 minutes at 40,000 a second to take 17 GB,
from the 350 bytes a transaction of small runs. It took 8.8 GB, or 196 bytes each, and a later run with compression and more readers took 134.

## Holding a release's data

A node that cannot read an old file may quietly rebuild it from its peers, and pass a test that only asks for the right balances. So the archive in
`e2e/released` leaves nothing to rebuild from: every ledger node has pruned, the last payments are only accepted, and the verifier owes a move.
With its history deleted the test fails on the first statement, and with the sequencers' logs deleted on the first payment.
Building the old release in each test would need no 2.7 MB archive, but needs the repository's history and that release's Go.
