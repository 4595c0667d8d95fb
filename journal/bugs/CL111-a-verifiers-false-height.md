# CL111: A verifier's false height stops a client's reads

Status: partly fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** one answer named block 1,000,000,000. The honest verifier then refused every read.
- **Cause:** the height that a client asks for only rose.
- **Fix:** once every verifier has had a try, a height that only one answer has named is sent as hearsay. The verifier asks the ledger, and the client forgets a height that is disproved.
- **Cost:** a client that has read only once follows a ledger that has lost those blocks with no restore.
- **Tests:** "one false height from a verifier stops no read", in all three clients.
- **A gap in that fix:** Go took one answer to a shared read of accounts as sure (`TestOneFalseHeightInASharedReadStopsNoOther`).

## What is left

A false height in two answers, or in a feed, still stops that client's reads (`test_nor_do_two`). To the client that looks just like a ledger which has lost blocks with no restore, where refusing is right.
Telling them apart needs a signed header with each answer, which only the Go client could check today.
Two cheaper ideas were not built. Doubting all that only one verifier has named would make nearly every client follow such a ledger, since a client stays with one.
Bounding heights by the clock leaves a liar all the blocks that the chain has ever missed.
