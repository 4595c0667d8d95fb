# LV6: a false height from a sequencer or a relay stopped a client's reads
Status: fixed

**How it showed.** One receipt or relay's message named a block in the far future. Each later read of that client waited for it, in Go, TypeScript and Python. Only Go's forced calls were spared.

**Cause.** A client asks for the highest block that anyone has named, so that it reads its own writes.

**Fix.** It also says which height a verifier has named. If the other is over three blocks past its tip, the verifier calls the roll of the ledger, and waits for the height that this proves.
That covers every true report, also those that the false one hides. Reads share a roll call, and only one runs at a time.

| other way | why not |
| --- | --- |
| The client ignores a height that the clock makes impossible. | It needs an earlier read, and a phone that has slept would drop true heights. |
| The client forgets the height once a verifier has refused it. | A verifier that merely lags refuses too. |

**Cost.** A client that has been lied to waits for a roll call at each read, until it is made anew. A verifier's own false height still stops reads at the others: a client trusts the verifiers that it lists.

**Tests.** `verifier.TestAFalseHeightFromAnotherNodeStopsNoRead`, and one of the request in each client.
