# SQ115: Under TLS a stalled reader kept a node from stopping for 9 s

Status: fixed

**Found by** a model tester, on 80eb7e1.

**How it showed.** SIGTERM took 9 s where 5 are promised, with one HTTP/1.1 reader that had stopped reading.

**Cause.** When its write timed out, net/http closed the connection inside the handler, and TLS waited 5 s to send its last alert.

**Fix.** The end of the drain closes the sockets themselves.

**Cost.** None.

**Test.** `serve.TestAStopDoesNotWaitToSayGoodbyeToAStalledReader`.
