# LV5: a feed that is resumed by number misses a restore
Status: open

**How it showed.** A second reader resumed `quayside payments --from` in a new process after a lossy restore. It went on in the new history, and said nothing.

**Cause.** Transaction numbers are used again after a restore, and a verifier's feeds take a bare number. A running client holds the signing id, but a new one takes the first that it meets.
`TestAFeedIsNotResumedAtANumberThatARestoreDropped` shows it.

**What would fix it.** A request that names the signing id of its number, as a relay's cursor does. A restored chain would then refuse a bare number past its first cut.
