# VE64: a partial statement began before a gap, and could not be finished

Status: fixed

**How it showed.** A verifier was stopped until the ledger had pruned its next block, and so came back with a gap. A statement with `partial` gave 1,199 unmarked lines from before the gap, and then `out_of_range`. With larger pages it gave the 323 after the gap, marked, as the clients promise.
`quayside trades --since` listed 1,267 of 1,724 trades, from the very first, and warned only that earlier ones might be missing.

**Cause.** Since [VE61](VE61-kept-history-was-not-served.md), a whole page from before a gap beats a partial one from after it. That judges one page, but a reader wants them all.

**Fix.** A statement with `partial` is answered from before a gap only if its span of time ends there. Lists of trades still cross a gap and mark the page after it, so the command's warning now says that the hole may be anywhere.

**Option that lost.** The same rule for trades. Every client asks for those with `partial`, so none could then page through what is kept.

**Test.** `verifier.TestAVerifierThatRecordsNoMoreServesWhatItHas`.
