# PC13: a request that meets a stopping sequencer's close gets no answer

Status: partly fixed

**How it showed.** Found by the tester who checks the promises, once in 31,544 checks of `full-disks`. A sequencer failed a write, refused with `UNAVAILABLE` for 2 s and closed its port.
A client that was still sending to it got "connection reset by peer". Nothing is lost or wrong: the client calls the attempt `unknown`, and sends the same bytes again.

**Cause.** `http.Server.Shutdown` closes an HTTP/1 connection at once if it is between calls, and drops a request that it has just read. The kernel resets connections that are not yet accepted.

**Narrowed.** A sequencer or a gateway now closes only its port at first. For up to 0.5 s it answers the open connections, with `Connection: close`.
The tester's script stops a node under eight clients that ignore the refusals. With kept connections, 3 of 32 went unanswered before, and 0 of 80 after.

**What that left,** as it was argued then.

- A connection that is silent for that half second, and then sends as the node closes it. No fix is possible: a node must exit in bounded time, HTTP/1.1 cannot warn a client
  that has not asked, and so a request can always be on its way. HTTP/2, which the Go client uses, has `GOAWAY` for this.
- A connection that is being made as the port closes. With a connection for each request, 2 of 32 clients went unanswered before, and 4 of 80 after.
  On Linux, a socket filter could drop new connections while the last are accepted. That was not tried: each dropped client would wait a second to be refused, where now it moves on at once.

Clients that leave at the first `UNAVAILABLE` met neither: 0 of 80.

**Test.** `serve.TestAnOpenConnectionGetsALastAnswerAfterThePortHasClosed`.

**Cost.** A node with an idle client exits 0.5 s later. The bound of 5 s stands, since that time is part of the drain.

**Second reading.** Each role got SIGTERM twice with TLS and twice without, under six busy kept connections and three silent ones. Every node exited with 0 within 2.4 s, and a transfer at that time was paid once.
Sequencers and the gateway left none of 96 busy clients unanswered. Ledger nodes and verifiers do not linger, and cut off 46 of 48.

## The rest

[A later check](../promise-checks/15a65b8.md) lost two requests at a sequencer that exited for a full disk. It was first taken for requests that the node had held. But they failed with `EOF` within 0.1 s of being sent, and a held request is answered within the drain.
That fits the first case above, though that run was not traced further. A client with a pool meets it often: each last call ends one connection, so it moves on to the next idle one, until the node closes them all.

**The wrong guess** was that HTTP/1.1 cannot warn a client. A server may write status 408 to an idle connection. A client with no request drops the connection in silence, and one whose request crosses takes it as the answer.

**Fix.**

- After the half second, each silent HTTP/1.1 connection is sent that, with Connect's code `unavailable`. A lock gives a connection's next request either to a handler or to this refusal.
- On Linux the port first drops new `SYN`s, accepts what was begun until none has come for 100 ms, and only then closes.

Four clients that ignore refusals called one server through 40 stops, with a last call of 0.1 s, on four busy cores. Each row has only one of the two cases.

| clients | requests with no answer, before | after, in two runs |
| --- | --- | --- |
| share a pool of 400 connections | 489 | 0 and 0; 545 in all got the 408, and 3 found their connection closed before they had written |
| open a connection for each request | 6, and 11 more were reset before they had written | 0 and 0 |

The first version still lost 5. It marked a connection before it wrote the refusal, so a request could end the connection in between. Status 503 was not used: Go's client logs it as unsolicited.

**Tests.** `serve.TestARequestThatCrossesTheCloseOfItsConnectionIsAnswered`, whose four cases failed before; `TestTheFarewellCutsOffNoCallInProgress`; `tcp.TestAPortThatEndsResetsNoConnection`.

**Cost.** A stop takes 0.1 s longer, and up to 0.2 s more for a client that does not hang up. Whoever dials in that 0.1 s is refused only a second later.

**The limit.** A handshake that takes over 100 ms can still be reset, and so can any on another system.

**What is left.** Only sequencers and gateways set a drain, so ledger nodes and verifiers still close their connections at once. `verifier.TestAStoppingVerifierAnswersARequestThatCrossesItsClose` is expected to fail. Giving them the same drain was not tried.
