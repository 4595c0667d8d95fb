# CL39: `--new` or `--rest` covered a row that was paid by hand after it was given

Status: fixed

- **Found by** a tester of [CL20](CL20-a-hashed-reference-in-capitals.md)'s fix. The developer, by reading, added a file that is refused and mended, and a payment between a question and its answer.
- **Showed:** `pay --new NAME` or `pay --rest` reached no sequencer, or failed and its file was saved again. One row was paid by hand, and the same command then paid it again, with exit 0.
- **Cause:** those flags vouched for every payment so far, and nothing in them says when they were first given.
- **Fix:** they no longer vouch for any. A row that equals a payment which may be its own needs `--since N`, which names its moment however often the command is repeated.
  Payments with no reference are read back to that number, or to the start of a run that goes on, and not only in the last 50,000 lines.
- **Tests:** `jobs.TestAnAnswerDoesNotCoverARowThatWasPaidByHandAfterIt` and `TestAnAnswerDoesNotCoverAPaymentBehindAPageOfTheStatement`. Both fail on the failed attempt below.
- **Cost:** next month's equal rows need `--since` as well as `--new`, so `pay` asks twice. With either flag and no `--since`, a file with rows that have no reference reads the whole statement, and needs `--since` if history is short.
- **Failed attempt:** a file beside the journal kept the moment of the question, or of the first answer. A tester of that fix paid twice in four ways, 2 runs of 2 each: a `--new` that waited for the sequencers while a row was forced,
  a run with no flag that moved the moment on, a payment 51,000 lines back, and a first try that failed on a wrong `--network`. The file was taken out.

## Second reading

A tester who did not write 70abeac ran it with every node as its own process.

- **The cases that showed the bug,** and the failed attempt's four, now pay once. Both tests fail on the commit before, and the changed tests are as strict.
- **Eight payers paid 700 rows for four months,** with kills, saved files, lost journals and two copies at once, and kept the `--since` that they were advised. All 32 runs paid the right total.
  So did 32 on edition 0, with kills and saved files, of which release b792e2f began eight.
- **Found:** no row was paid twice without `--since`, and no refusal lacked a way on. But the question can hide the payment that matters: see [CL40](CL40-since-covered-payments-that-were-not-shown.md).
- **Not run:** the 90 days after an upgrade, and a short history but for a stand-in's.
