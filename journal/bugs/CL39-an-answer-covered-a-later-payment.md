# CL39: `--new` or `--rest` covered a row that was paid by hand after it was given

Status: fixed

- **Found by** a tester of [CL20](CL20-a-hashed-reference-in-capitals.md)'s fix. The developer, by reading, added a file that is refused and mended, and a payment between a question and its answer.
- **Showed:** `pay --new NAME` or `pay --rest` reached no sequencer, or failed and its file was saved again. One row was paid by hand, and the same command then paid it again, with exit 0.
- **Cause:** only an accepted run on an untouched file had a starting point. Any other try took the flag for a fresh answer about every payment so far.
- **Fix:** `NAME.journal.asked` keeps the first transaction that an answer does not cover, until every row is paid. It is written when an answer is first given, before the file is read or a node is asked,
  and moves on only when a check passes or shows its questions with no answer given. A row that may have been paid since then needs `--since`. If no verifier answers in 2 s, or the record is damaged, a later try's answer covers nothing.
- **Test:** `jobs.TestAnAnswerDoesNotCoverARowThatWasPaidByHandAfterIt`. It was seen to fail with the record ignored. The tester's four cases now stop and ask, and runs with no payment by hand go on unasked.
- **Cost:** one more small file while a run is unfinished, and up to three synced writes. After a first try that reached no verifier, every row that equals an earlier payment needs `--since`.
  So do next month's equal rows, under the name of a file whose last run never finished.
- **Rejected:** the local clock as the starting point, since it need not agree with the ledger's. A field in the journal, which is bound to an account that only the chain can name.
- **Still the user's word:** an answer given unasked covers all that is posted when its own try checks, and so does one given under another journal. An answer is bound to a moment, not to rows, so it covers a row that is added later.

Second reading, of e0da0fa on real processes: it stopped and asked after a try that reached no sequencer or no verifier, a mended file, a `--check`, a forced payment,
and a payment between question and answer. `--since` led on from a damaged record, and three months of one file ran unasked. Four cases still paid a row twice with exit 0, each in both of two runs:

- A first `--new` was still waiting for dead sequencers when a second key forced the row. The manual says that the answer does not cover that.
- `pay` with no flag was given after the payment by hand. It asked only about last month's rows, and yet moved the record on.
- The payment by hand was 51,000 lines back. At 49,000 it asked.
- The first try failed on a wrong `--network`, `--key` or `--results`, before the record is written.

Two commands also advised a `--since` that silenced a payment which they had not shown: `transfer` names only the first of two lookalikes, and on edition 0 a second key's `pay` names none.
