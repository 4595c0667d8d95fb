# PC13: a request that meets a stopping sequencer's close gets no answer

Status: partly fixed

**How it showed.** Found by the tester who checks the promises, once in 31,544 checks of `full-disks`. A sequencer failed a write, refused with `UNAVAILABLE` for 2 s and closed its port.
A client that was still sending to it got "connection reset by peer". Nothing is lost or wrong: the client calls the attempt `unknown`, and sends the same bytes again.

**Cause.** `http.Server.Shutdown` closes an HTTP/1 connection at once if it is between calls, and drops a request that it has just read. The kernel resets connections that are not yet accepted.

**Narrowed.** A sequencer or a gateway now closes only its port at first. For up to 0.5 s it answers the open connections, with `Connection: close`.
The tester's script stops a node under eight clients that ignore the refusals. With kept connections, 3 of 32 went unanswered before, and 0 of 80 after.

**What is left.**

- A connection that is silent for that half second, and then sends as the node closes it. No fix is possible: a node must exit in bounded time, HTTP/1.1 cannot warn a client
  that has not asked, and so a request can always be on its way. HTTP/2, which the Go client uses, has `GOAWAY` for this.
- A connection that is being made as the port closes. With a connection for each request, 2 of 32 clients went unanswered before, and 4 of 80 after.
  On Linux, a socket filter could drop new connections while the last are accepted. That was not tried: each dropped client would wait a second to be refused, where now it moves on at once.

Clients that leave at the first `UNAVAILABLE` met neither: 0 of 80.

**Test.** `serve.TestAnOpenConnectionGetsALastAnswerAfterThePortHasClosed`. `serve.TestARequestThatCrossesTheCloseOfItsConnectionIsAnswered` is expected to fail.

**Cost.** A node with an idle client exits 0.5 s later. The bound of 5 s stands, since that time is part of the drain.

**Second reading.** Each role got SIGTERM twice with TLS and twice without, under six busy kept connections and three silent ones. Every node exited with 0 within 2.4 s, and a transfer at that time was paid once.
Sequencers and the gateway left none of 96 busy clients unanswered. Ledger nodes and verifiers do not linger, and cut off 46 of 48.
