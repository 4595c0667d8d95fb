# The explorer: showing 200 rivals at a glance

A real attack of 200 liars on three verifiers began 6,898 duels, of which 120 ended in a step proof. Nearly all the rest were dropped
when a side lost elsewhere. A list of duels is therefore noise. What a reader wants is each stake's fate, and one duel in full.

| choice | other option | why |
| --- | --- | --- |
| A square for each stake | a row for each | 200 squares fit beside the duel, and 1,024 still do. The table is below, folded. |
| A bar for each move, each at full width | one bar, to scale | After two cuts of 64 the stretch is under a pixel. |
| Poll the public API | a feed made for the page | The page can show nothing that an outsider's own client could not, and a restart needs no resuming. |
| Preact and uPlot, 258 KB with the client | no libraries | Preact escapes all text. A lint rule bans markup from strings, and the page's policy bans inline scripts. |
| Commit the bundle | build it in `go generate` | `go install` must work with only Go. CI rebuilds it and compares. |

A verifier cannot see how long a transaction waited at the sequencers, since nothing posted carries a time. The plot of waits shows
the two parts that it can measure, and its page in the manual says what is left out.

The terminal's story is written in Go, and so repeats the page's headline and its choice of duel. The browser test checks that both pick
the same duel of a real dispute. Having the verifier send prose would have removed the repeat, and put wording into the API.

## A timed test by mistake

The browser test first gave a dispute of 200 liars 120 s to reach a final root. On two cores of an overloaded machine it failed twice.
A probe showed the whole cluster getting under one core, blocks taking up to 2.5 s in place of 0.25 s, every liar beaten, and the batch
final about 20 s too late for the test. The ledger's promise is in blocks, so the test now waits in blocks, and fails past the bound of 562.
The page then has 30 s to show the decision.

## Saying that the worst has happened

The first explorer was only ever tested on chains that worked. With a false root final, the overview did not load, since it waited for an
escrow that a diverged node refuses to vouch for. The header said "stale", and the valid root was counted as a false one thrown out.
The status now has a field for it, the page has an alarm outside every view, and a browser test ruins a real devnet to see it.

| problem | options | chosen, and why |
| --- | --- | --- |
| A phone hid columns | choose them better; scroll sideways; make each row a list | A list. Every choice hid something that someone needed. The test now fails on any cell that is hidden or clipped. |
| Trades had no time | add one to each record in the API; ask for the block's | The block's. It is stored once already, and a page's rows share a few blocks. |
| "All beaten" as an attack began | | The status and the batches were polled apart, so an old status judged a new list. It is now read after the list. |
| Search for a stake or an address | an index in the verifier; read the latest disputes and withdrawals | Reading. An index would cost every verifier something for a rare search. The manual gives the reach. |
