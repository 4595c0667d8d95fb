# A newcomer follows the manual, and reviews the code

Those who wrote 0.2.0 could not see what its pages take for granted, and its last hundred commits had had no review. A reader who wrote none of it did both.
The wrong payments that this reader found are in [the entry on known faults](failed-before.md#these-fixes-read-by-another).

## Following the README

From a fresh clone, with an empty home folder and warm Go and npm caches, on a busy 32-core machine. The whole test suite was not run.

| step | result | what was mended |
| --- | --- | --- |
| `go run ./cmd/quayside demo` | passes, in 58 s | |
| `go install`, and the devnet commands | pass, once Go's `bin` is on the `PATH` | the tutorial now sets it |
| the tutorial | passes | It sent a second terminal to an unnamed temporary folder, used *devnet*, *faucet* and LAX undefined, and never said how to stop. |
| the Go client's first example | passes, as rewritten | The old one paid account 42, which the tutorial's chain lacks, and the page did not say how to get the package. |
| the TypeScript client's first example | passes | The page did not say how to run it, or that a second run throws. Its tarball was left untracked in the checkout. |

The pages for programmers, the explorer's and the ledger's rules were then rewritten to give reasons first. Three figures had outlived the code:
a transfer's work in the glossary, a duel's spare blocks, and the bound of ROOT-3. A script checked that every test, file and path that a page or a comment names exists.

## The code

The changes since 4396da8 were read line by line, except the exchange's rules, the vector kernels and the tests. The rest of the release was only searched:
for repeated runs of lines, with `deadcode`, and by pattern for diaries and machine paths.

| finding | what was done |
| --- | --- |
| Assignments and calls hide in `if` headers. | 104 were moved to lines of their own, by a rewrite of the syntax tree. Every function of the command kept its size; five differ in a few bytes, and the two that differ most were disassembled and differ in padding. |
| `replay/block.go` described a block, and also scheduled the checks of many. | The scheduler is now `authenticator.go`. |
| `Uplink` and "package rules" outlived the move of the packages. | Renamed. |
| `undo.py` no longer matched the code of row N10. | Mended. |
| A replay from genesis forgot its distrust of the log at a restart. | Fixed, with a test. |

No comment keeps a diary or names a machine's path. No function is dead: six are reached only by tests. No code serves only old programs;
the ranked game, edition 0 and whole chunks are needed to replay old chains.

## Left

| finding | why it stays |
| --- | --- |
| 164 statements in `if` headers remain in the core, replay, the sequencer's inner loops, history, and the load, chaos and audit. | Hot loops, the guest's code and the tools that judged the release were not to change after its measurements. |
| 609 lines are over 140 columns, many of them tests and help texts. | Breaking them by hand is a wide change for little. A linter's limit would stop more. |
| Private words: `Chronicle`, `Pen`, archivist, inquiry, `insist`, `pester`, and the newer office, crew, usher, lull and brakeman. | `Chronicle` is also a field of stored checkpoints. The rest are local, and defined where they are declared. |
| *Mark*, *shard* and *move* each gained a second meaning. | The glossary now has the first two, and the page on execution no longer uses the third. |
| A sequencer (`posted/tip.go`) and a verifier (`contact.go`) each have a roll call with a growing timeout. | They stop on different conditions, and joining them would change timing. |
| The sequencer and the gateway repeat eight lines that start the client port, and two chaos faults nine that open a ledger client. | A shared function would be as long. |
| `bench replay` repeats the verifier's three stages of replay. | It must be kept in step by hand. One runner in `follow/replay` would serve both. |
| `lab/chaos/chaos.go` holds the flags, their checks and the run, in 420 lines. | See the first row. |
| The audit's record tells of lying nodes and bad chunks by bare protobuf booleans and bytes. | They deserve messages of their own, which changes the record's format. |
