# LV5: a feed that was resumed by number missed a restore
Status: fixed

**How it showed.** A second reader resumed `quayside payments --from` in a new process after a lossy restore. It went on in the new history, and said nothing.

**Cause.** Transaction numbers are used again after a restore, and a verifier's feeds took a bare number. A running client holds the signing id, but a new one takes the first that it meets.
`ListTrades` had the same fault in `after`, since a trade's id begins with its transaction's number.

**Fix.** Each message names its signing id, and a request names the one under which its number was told. None means the chain's first. The verifier refuses any but the present one, unless the number is 0.
So a program that knows nothing of restores is stopped by one, in any language and of any release.

| other way | why not |
| --- | --- |
| Numbers jump at a restore, as account numbers do. | It needs no change in programs. But history, archives, the explorer and the promise of no gaps all take a number for a count. |
| Take a bare number that is below the cut. | A history can fork below the cut, before a reader halts it. And a second restore, from a later backup, drops the first one's era from the list. |
| A client vouches for a number that it has read itself. | On a quiet chain, a saved number can equal the new position. |

**Cost.** On a restored chain, a program that starts a feed from its own read must say so: `SinceRead` in Go, and the client's signing id in the others.

**Statements.** At first they were left out, since opening balances that differ show a restore. Equal ones do not, so `statement --from` now makes the same check itself (`cli.TestAStatementDoesNotGoOnFromANumberOfBeforeARestore`). `GetStatement` still takes a bare number, and its caller compares the signing id.

**Tests.** `verifier.TestAFeedIsNotResumedAtANumberThatARestoreDropped`, one in each client, and Python's on a real restore.
