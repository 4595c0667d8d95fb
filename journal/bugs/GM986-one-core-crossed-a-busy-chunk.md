# GM986: one core crossed a busy chunk
Status: fixed

**How it showed.** By asking what bounds a sweep on 32 cores. Journals that all changed one chunk of 65,536 cells were applied at 1.4 to 1.9 GB/s, however many cores there were. A dealer in one small book makes such journals.
A week at `200k` could then have taken three hours of a two-hour clock.

**Cause.** A patch gave each chunk to one task. Every attack spread its changes, since that is what makes the rules' thread slow.

**Fix.** Other cores apply parts of a busy chunk's share to blank chunks, which are then added to it. The longest chain of tasks now allows 10 to 13 GB/s.

**Tests.** `state.TestManyCoresPatchOneBusyChunk`, and `BenchmarkPatch` for the rates.

**Cost.** A quarter more processor time for such a chunk, and up to 128 MiB while it is patched. A survey still hashes each chunk on one core.
