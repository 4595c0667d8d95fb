# SQ111: Silently lost connections stopped posting for up to 18 s

Status: fixed

**Found by** a model tester, on 80eb7e1.

**How it showed.** A firewall forgot the sequencers' connections to the validators. New ones worked, yet nothing was posted for 11 to 18 s.

**Cause.** Each retry went down the same dead HTTP/2 connection, until a ping failed after 15 s.

**Fix.** On Linux a node's calls set `TCP_USER_TIMEOUT` to 3 s. Posting then paused for 3.6 s, and for 6.6 s when every connection was lost,
in one run of each. Quicker pings would also drop nodes that are only busy.

**Cost.** A link that acknowledges nothing for 3 s costs its calls, and a new connection.

**Test.** `call.TestAConnectionThatSwallowsPacketsEndsBeforeItsPingFails`.
