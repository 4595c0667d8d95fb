# FZ1: a page of history decoded, and its readers panicked

Status: fixed

**How it showed.** CI's 200 random inputs for `FuzzPage` found an order event whose transaction had no such operation. No node writes such a page, and pages have checksums. But one from an archive or a peer is input.

**Cause.** Decoding checked only an event's transaction, and each reader had its own guard for the rest, or none. Reading found three more: a withdrawal of an operation that is not there, a statement line in an asset that the state lacks, and events out of order, which are searched by halves. The fuzz target called one reader.

**Fix.** Decoding refuses events that are out of order or name no outcome of their transaction. A description has an operation for each outcome. A statement refuses an unknown asset as damage.

| option | why not |
| --- | --- |
| one more guard, at the line that panicked | the other readers lacked theirs too |
| parse every body while decoding | each page is decoded to be indexed, and most bodies are never described |

**Tests.** `FuzzPage` calls every reader, and has the failing page's kind as a seed. `history.TestAPageIsRefusedUnlessItsEventsHaveTheirPlaces` and `history.TestAStatementRefusesAnAssetThatTheStateLacks`.

**Cost.** Two comparisons an event, not measured.

**Looking for more.** All 69 targets then ran for 30 s on two workers from an empty cache, and 31 for 90 s more: 19 million inputs on a busy machine, and no failure. Seven targets take only a seed and cost seconds an input under the fuzzer's counters, so 30 s gave them under 50 inputs each. The fuzzer steps a number by up to 100 at a time, so those ran as plain tests on every seed from 0 to 639 instead, also with no failure.
