# CL31: the Go client's reads went back behind its own feed

Status: fixed

- **Found by** a tester of the clients.
- **Showed:** a feed delivered part of a busy block, and its verifier died. The next said "not found" of one of those transactions, and gave the balance from before it.
- **Cause:** the client kept only the last block that a feed had covered in full.
- **Fix:** it also keeps how many transactions its feeds have covered, and every read asks for at least those.
- **Test:** `client.TestAReadIncludesThePartOfABlockThatAFeedHasDelivered`.
- **Cost:** none.
- **Second reading:** The original script no longer goes back (0 of 3).
