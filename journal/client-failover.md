# What the Go client does when nodes or other programs get in its way

The first client tried one node at a time, for 5 s each. Reading it against paused and cut-off nodes, and against two users
of one key, found these. All were found by reading, and `client/fakes_test.go` and `e2e/jobs` test their cases, though
neither can force the timing of the two equal ledger payments.

| fault | result | now |
| --- | --- | --- |
| A frozen node | Every new process that drew it lost 5 s. | Reads also ask the next node after 0.5 s. A submit waits 1 s, doubling. With one node frozen, `transfer` took 0.2 to 0.8 s on 100 ms blocks. |
| A cut-off verifier says `not_found` | The client believed it for ever, since errors carry no freshness. | It asks that node's status, and moves on if it is stale. |
| The wait and the send share a deadline | A transaction that was always refused came back `unknown`, and was then dropped. | Caller and signer settle that under one lock. |
| The caller cancels once `Send` returns | The transaction could be dropped untried. | It gets one attempt. |
| Two equal ledger payments in a row | The second could read an old sequence number, sign the same bytes, and report the first's block as its own. | It first learns the signed tip. |
| Another program takes the number | The call failed. | Once a verifier or a signed block shows that, it signs again. |
| An account with over 64 keys | Its first key was not listed, so its owner seemed to have no account, and a deposit opened a second. | The API marks the key that opened an account. |
| Two equal commands at once | Both sign the same bytes, and one payment is reported twice. | Commands lock the key file until accepted. |

The last is not closed across machines. A "seen before" flag on the receipt was considered: a node that retries after a
change of leader would set it on a client's own transaction, turning a clean failover into `unknown`. A nonce would cost
posted bytes on every transaction. Keys are cheap, so each program gets its own.

**Cancelling everything.** One transaction removes 1,023 orders. Sending one, then eight more if any remained, took 8.0 s
from the command line for 3,048 orders on 2 s blocks. The client now reads the count of open orders and sends enough at once: 2.0 s.

**Provisional fills** came 21 ms after the taker's `Send` at the median when read from whichever sequencer the client drew.
Followers learn of a commit 10 to 20 ms late, so the feed now starts at the leader: 4.5 ms.
