# CL20: a paid file was paid again once its references were in capitals

Status: partly fixed

- **Found by** a tester of the clients.
- **Showed:** `Rechnung März 2027` was paid, and then `RECHNUNG MÄRZ 2027` too, by `pay` and by `transfer`, with exit 0.
- **Cause:** such a reference is posted as a hash. The commands guessed three spellings, none with two capitals, and could not compare the statement's text.
- **Fix:** they stop if the same payee got the same amount under a hash, and the new reference is hashed and all in capitals, or is words with no capital.
- **Test:** `payrun.TestAHashedReferenceInOneCaseMayHaveBeenPaid`.
- **Cost:** a regular payment under such references needs `--rest`, or for `transfer` another way of writing them.
- **What is left:** any other respelling, such as `GmbH` to `Gmbh`, is a new reference. `TestAHashedReferenceInAnotherMixOfCapitalsIsNotPaidAgain` shows it, and is expected to fail.
- **Rejected:** hashing the text in lower case, since ids that differ only in case would then pass for paid. Asking about every equal payment under a hash would stop all regular payments in most languages.
