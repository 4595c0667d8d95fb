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
