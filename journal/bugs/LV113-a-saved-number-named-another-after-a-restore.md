# LV113: A saved number named another's withdrawal after a restore

Status: fixed

- **Found by** a model tester, on 80eb7e1. [LV5](LV5-a-number-names-no-history.md) had left it.
- **Showed:** after a lossy restore, `GetStatement` from a lost page's `next` skipped a payment, and `withdrawal 0 --wait` called a stranger's withdrawal paid.
- **Cause:** neither said which history its number was of.
- **Fix:** `GetStatement` takes and gives a signing id, and has the feeds' check. `withdrawal` and `tx` take `--signing-id`, and refuse a bare number on a restored chain. The commands that print such a line put the id in it.
- **Cost:** on a restored chain, a program that pages a statement by hand must pass the id, and a client of 80eb7e1 gets only a first page.
- **Left over:** [LV114](LV114-a-look-up-by-number-names-no-history.md).
- **Tests:** `cli.TestANumberNeedsItsSigningIDOnARestoredChain`, `verifier.TestAFeedIsNotResumedAtANumberThatARestoreDropped`, and the checker's RESTORE-5.
