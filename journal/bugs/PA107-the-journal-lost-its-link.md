# PA107: `pay`'s journal kept neither its mode nor a link to it

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** a journal of mode 600 became 644, and a link to a shared one became a local file.
- **Cause:** it was written as a node's own files are.
- **Fix:** it goes through `outfile`, and its lock lies beside the link's target.
- **Cost:** it is built in memory first.
- **Tests:** `payrun.TestAJournalKeepsItsModeAndALinkToIt`.
