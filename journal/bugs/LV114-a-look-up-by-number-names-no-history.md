# LV114: A program's look-up by number named no history

Status: fixed

- **Found by** a model's review of 80eb7e1. It is what [LV113](LV113-a-saved-number-named-another-after-a-restore.md) left.
- **Showed:** a program saved the number of a withdrawal or transaction, the ledger was restored and lost it, and a new process looked it up. `GetWithdrawal` and `GetTransaction` then told of another's, and so did the three clients.
- **Cause:** those requests had no signing id.
- **Fix:** they have one, and the feeds' check, for a deposit's number too. The clients also compare the answer's header, since a verifier of 80eb7e1 passes over the field. The commands' own check is gone. The explorer's links name no history, so on a restored chain its two pages say that the number may have been another's.
- **Not taken:** letting a client vouch for numbers that it has just been told. A program's new withdrawal is likely to get its lost one's number, and both would then read as paid.
- **Cost:** on a restored chain a bare number is refused, even one that was just told. Clients of 80eb7e1 cannot follow a withdrawal or read a deposit's outcome there.
- **Tests:** `verifier.TestALookUpRefusesANumberThatARestoreDropped`, `client.TestALookUpNamesTheHistoryOfItsNumber`, and its twins in `scripted.test.ts` and `test_reading.py`. The explorer's notice has none.
- **Second reading:** on a restored chain of edition 2, `deposit`, `withdraw --wait`, `withdraw --fast`, `leave`, Python's fast withdrawal and a provider of 80eb7e1 worked, and a lost number was refused. The cost to earlier clients is [CL301](CL301-earlier-clients-on-a-restored-chain.md).
