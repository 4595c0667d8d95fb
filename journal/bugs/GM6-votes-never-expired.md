# GM6: a decree with its votes never expired

Status: fixed

**How it showed.** Found by reading. Validators vote to replace the operator's key, and then think better of it. Anyone with the file can still enact it years later, if no other decree has come first.
Voters were not told its number either, so a draft could be for a later one.

**Cause.** A vote covered only the decree's number and its order.

**Fix.** A decree can name its last block, which the votes cover. A draft holds to the end of the next day, and `decree vote` prints its number and last block.
A chain that earlier releases can still follow cannot carry that field, so it gets this once its rules are upgraded.

**Tests.** `ledger.TestVotesThatWereNeverSentExpire` and `govern.TestADraftHoldsForADayOrTwo`.

**Cost.** Eight bytes, and votes must be gathered within a day.

Second reading: read. A decree with no last block has b792e2f's bytes, and one with a last block is refused until that release's rules have ended, so old and new validators agree.
