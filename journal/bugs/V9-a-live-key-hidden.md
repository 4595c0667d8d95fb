# V9, U15: a live key could be hidden from its account's owner

Status: fixed

- **How it showed.** Someone with a full key added its own, and then 64 others. `key list` showed those 64, and no call reached the older key, which still paid.
- **Cause.** `GetAccount` walked 64 steps down the account's chain of keys, and could not go on.
- **Fix.** `keys_before` goes on from any of the account's keys. `key list` and the Go client's `AccountWithAllKeys` read every page, and fail if a verifier does not page. TypeScript has `keysBefore`.
- **Test.** `TestJobs/a key buried under newer ones`, with 1,200 newer keys.
- **Cost.** One more field in the API, and a call for each 1,024 keys.
- **Not taken.** Listing live keys first needs a walk of the whole chain under the state's lock, and the thief can keep its decoys alive.
- **Wrong guess.** The first test added 250 keys in a transaction, which is past a transaction's work.

Second reading: read the paging at its bounds, with another account's key, and `key revoke` of a buried key that was added twice, and found nothing. TypeScript does not notice a verifier that ignores `keys_before`, but it refuses every released one that does.
