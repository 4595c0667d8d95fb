# CL111: A verifier's false height stops a client's reads

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** one answer named block 1,000,000,000. The honest verifier then refused every read.
- **Cause:** the height that a client asks for only rose.
- **Fix:** once every verifier has had a try, a height that only one answer has named is sent as hearsay. The verifier asks the ledger, and the client forgets a height that is disproved.
- **Cost:** a client that has read only once follows a ledger that has lost those blocks with no restore.
- **Tests:** "one false height from a verifier stops no read", in all three clients.
- **A gap in that fix:** Go took one answer to a shared read of accounts as sure (`TestOneFalseHeightInASharedReadStopsNoOther`).

## Two answers, or a feed

Those still stopped reads, since they looked like a ledger that has lost blocks with no restore, where refusing is right.

- **Fix:** a height is sure only once the caller, the ledger or two verifiers have named it. After every 5 blocks that its reads advance, a client asks two verifiers for their status in the background.
  Those answers are held to no signing id, or one faulty verifier could end every client. Every second round of a read's tries sends the rest as hearsay. A false count of transactions goes the same way: hearsay then names the next block, which holds all that a feed can have told.
- **Not built:** a signed header with each answer, which only the Go client could check. Bounding heights by the clock leaves a liar all the blocks that the chain has ever missed.
- **Cost:** two small requests every 5 blocks for a busy client. After an undeclared loss of blocks (OP24), a client holds out only for the height that it had confirmed, and for none if it read for under 5 blocks. A client with one verifier believes two answers, as before.
- **Tests:** "a verifier that keeps naming false heights", "a feed's false position" and "a read waits for a height that two verifiers had reached", in all three clients.

Second reading: nothing was found in Go's and Python's change, or in how a verifier bounds hearsay. It was not run.
