# SQ870: a payment that was made could be refused as `REVOKED_KEY`

Status: fixed, and in no release

**Found by** a model that read the table of signers, and did not write it. No run under load showed it.

**Cause.** The table follows a frame once all of it has run. For a plain transaction it notes that number plus one, and for any other it reads the
key from the state, which is at the frame's end. So a key that withdrew, paid twice and was revoked in one frame showed as revoked with 3 next, then 2,
then 3. A client that sent its last payment again in between was told that it never has an effect, and might pay again with another key.
The gap is mostly two stores, but lasts for 4,096 changes if a hand-over to the writer falls in it.

**Fix.** A key's number only rises.

**Test.** `posted.TestARevokedKeyNeverShowsASpentNumberAsUnspent`. The earlier test had one transaction to a frame, and looked only between blocks.
