# A second reading of the room for cancels, and of tests that changed with it

A reader who wrote none of it tried the clients' making way, the room for cancels, and the ordinary account's commands beside spending controls.
Most of this was by reading. No cluster was overloaded.

## What broke

| fault | cause | fix | test |
| --- | --- | --- | --- |
| On the draft, a paying key could use the room without end. | The rules refuse its cancel, so the order stayed live and could be named again. | Its cancels are never live. | `leader.TestAPayingKeyGetsNoRoomForCancels` |
| One order let in a cancel from each of its account's keys, and each with padding. All 12 that were tried came in. | Claims were by key, so that one key's could not block another's. | Four keys may name the same orders. One order so buys at most 20 times a cancel's size by its id, and as much by each `cancel_all` that covers it. | `leader.TestAnAccountsManyKeysDoNotEachGetRoomForOneOrder` |
| All three clients withdrew a revocation or a trip that shared its transaction, as when a key is replaced. The manual said that they withdraw none. | The rank asked whether every operation lowers a risk. | It asks whether any ends rights or trips. | `client.TestARevocationMakesWayForNoCancel`, and one in each other client |
| All three ignored the advised wait, and sent without pause, while a cancel lay beyond what a request can hold. | A cancel that had never left cut every wait short. Requests shrink on a slow line or behind a proxy. | It cuts one short. | `client.TestACancelCutsShortOnlyOneWait`, and one in Python. TypeScript has none |

A claim by account was the other choice. With it a stolen key could keep its owner's cancel out, by naming the order under a number that is never accepted. Now that takes four keys.

The changelog had no upgrade step for the withdrawals, or for a statement's new columns. It has both now.

## What held

- **Not taken, and still posted.** A client says "not taken" by itself only if the bytes never left. Any other that makes way is contested, and ends as a verifier's record of its
  number says. So a hedge, a lost answer or a stale refusal changes nothing.
- **Twice, or out of order.** Only a cancel of nothing is signed under a used number, and later transactions keep theirs.
- **`pay`.** Its signer sends no cancels, so nothing of it makes way. The journal's format is unchanged.
- **An ordinary account.** Each new branch of `pay`, `withdraw`, `leave` and the key commands needs `--propose`, `--pay`, an owner or a paying key. `pay` reads its key once more.

A `cancel_after` still makes way, or a maker's heartbeats would hold up its cancels. Orders behind it can then rest before the switch is set.

## Tests that changed

| test | verdict |
| --- | --- |
| `TestAMarkerPlacesEachItemOnce`, `TestAnIdleChainsLastFinalBatchStaysRecent`, those of SQ801 | As strict on edition 3, and they now run on the draft too. |
| the ledger harness's check that only frame 0 is first | Off only where a test stamps its chunks. The random test of stamps holds a block to one first frame. The harness's toy images count as edition 4, so few of the ledger's tests run the branches that only edition 3 takes. |
| the ceiling of steps in the hostile chains | Higher only for the draft's image, whose own tests hold that ceiling to three quarters of the steps. |
| RU92's, and those of the leader's turns | Deleted with the code that they tested. What they said of order and outcomes is kept. |
| the gate's, whose filler is now payments | The same limits. Cancels have tests of their own. |
| `TestOnlyACrowdIsHeldAndNeverPastItsAnswer` | It no longer asks that old connections are let go apart, since they are no longer held. The scenario `storm` is unchanged. |
| NODE-4 | Its check is unchanged. **Its words are narrower:** the 5 s hold while the waiting keys fit in one block. |
| the statements in `TestJobs/references` | Loosened with no cause: the row's end was not checked. It is again, with its signer. |

## The load's outcomes

Requests that were given up count as never answered, and a changed outcome is timed from the verifier. The figures can still flatter in three ways.

- Only the outcomes' names are compared, so an order that is `ok` with other fills counts as unchanged. The promises' checker compares fills.
- One miss, or a new log, excuses any number of changes. Read `outcomes_changed` too.
- `cancel_p99_ms` leaves out a cancel that was given up before it was ever sent.
