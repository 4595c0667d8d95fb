# FL23: a pause of the process used up a handshake's wait

Status: fixed

- **How it showed:** `serve.TestHandshakesTakeTurnsThatNoClientCanHold` failed when its process was stopped for 1.2 s. It has not been seen to fail by itself.
- **Found by:** a developer, by stopping the process.
- **Cause:** in the test. A handshake may wait 1 s for its turn, so the server was right to refuse those that were in line.
- **Fix:** it runs on `synctest`'s clock, over pipes. The wait of 1 s, the clients and the assertions are unchanged.
  A pipe has no buffer, so the server's answer to a deaf client now blocks, and the turn must have ended before it.
- **Test:** the same. It passed 15 runs in a row under the detector, while the process was stopped three times for 1.3 s.
  It fails if a turn outlasts the server's first write, if there is one turn too many, and if the wait is 5 ms.
- **Cost:** none in the product.
- **Second reading:** as strict, with the same clients, turns, wait and assertions. Those three changes each fail it, and so does a turn that lasts 200 ms.
