# FL20: the test of the books' move read a decision before its verifier had it

Status: fixed

- **How it showed:** with the verifier held two blocks behind the ledger, `released.TestBooksMoveToEdition1WithTheirTimePriority` found no final root. It has not been seen to fail by itself.
- **Found by:** the developer, by reading.
- **Cause:** in the test. The liar returns at the block that decides its batch, and the test asked the verifier at once. They follow the ledger separately.
- **Fix:** the test waits until the verifier shows some final root, and then requires as before that it is the true one.
- **Test:** the same, which passes with that lag.
- **Cost:** none in the product.
- **Wrong guess:** that stopping the verifier at random would show it. One such run passed.
- **Second reading:** the old test was wrong, and the new one is as strict. It waits for any final root, not for the true one, and keeps every assertion.
