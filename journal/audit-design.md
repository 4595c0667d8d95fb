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

The model was written from `docs/exchange.md` and `docs/signing.md` without reading the rules. It agreed with the verifiers on
the first run, and on 6 million transactions with 20 kinds of outcome in each set of 51 seeds. Never reached: `more`,
`too_many_orders`, `state_full` and the crowd fee. The one gap in the documents is which orders a cut-short `cancel_all` removes.

Every field of a read is compared. So when the API gained `opened_account`, all 51 seeds failed READ-1 until the model learnt it.
That is the price of noticing a field that nobody checks.

On 8 cores, 20.2 million transactions over 3 million accounts took 3 min 44 s and about 4.5 GB.
