# Trading on a phone

Carriers need a live book, orders and statements in a browser, on a thin link that drops, and on a chain that may have no relay.

## Where the book comes from

| option | for | against |
| --- | --- | --- |
| `WatchBook` from a verifier | pushed | The client starts with the whole book, up to 100,000 levels a side, to show 8. Each phone holds one of a verifier's feeds. |
| a relay for everything | made for crowds | A default devnet has none, and so may a small chain. |
| **`GetBook` each second, and a relay's provisional book if there is one** | Each answer is whole, so nothing resumes. The posted book is there when the relay fails. | a read a second for each open market page |

Only the last was built. Staleness is the age of the last answer, and not an error: the client retries for 12 s before it fails, and a tab that wakes has had no error at all.

A market order's worst price comes from the posted book. Taken from the provisional one, it would let the operator choose the price that a user signs.

## Statements

A verifier could serve the CSV, which would leave one writer. But then nobody on the user's side checks that it adds up, and a cut download starts again.
So the app reads pages and writes the file itself, and a test compares its bytes with the command's.
On a default devnet, 200,000 entries took the browser 8.4 s and the command 0.9 s, and the files were equal. Pages have 1,000 lines, since one attempt has 5 s.

## Loading

Trading is 7.7 kB gzipped and statements 3.1 kB, beside 108 kB for the first page. So loading them late saves only about 55 ms at 1.6 Mbit/s, by arithmetic.
Splitting also moves shared code into chunks, which would cost a round trip, so the page preloads them. The chart is plain SVG, in place of the explorer's uPlot.
With 1,003 markets at 1.6 Mbit/s and 150 ms, the list showed 0.37 to 0.48 s after the tap, and its prices after 0.57 to 0.67 s (three runs).

## What only screenshots showed

The tests and axe passed while a style hid every slippage label. A market order that had partly filled had a green tick under its full size, with the truth below the fold; the result now stands under the title.
A finger's tap on the chart showed nothing, since lifting it counts as leaving.
