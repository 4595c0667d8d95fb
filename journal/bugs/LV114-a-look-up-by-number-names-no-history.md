# LV114: A program's look-up by number names no history

Status: open

- **Found by** a model's review of 80eb7e1. It is what [LV113](LV113-a-saved-number-named-another-after-a-restore.md) leaves.
- **Shows:** a program saves the number of a withdrawal or transaction, the ledger is restored and loses it, and a new process looks it up. `GetWithdrawal` and `GetTransaction` then tell of another's, and so do the three clients. A client that was running fails, as it should, and so do the commands.
- **Cause:** those requests have no signing id.
- **Not tried, for want of time:** give them one, as `GetStatement` has. The clients' calls take a bare integer, so each caller that has just been told its number would have to say so.
- **Until then:** save the signing id with the number and compare it, or look a transaction up by its id.
- **Test:** `verifier.TestALookUpRefusesANumberThatARestoreDropped`, which is expected to fail.
