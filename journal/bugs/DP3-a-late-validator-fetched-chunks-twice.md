# DP3: a late validator went on downloading chunks that it had
Status: partly fixed

**How it showed.** Found by reading, while measuring [K8](K8-thin-links.md). After 3 s of fetching a block's chunks, a validator also begins to catch up, and asks for the same chunks.
Those downloads went on after the block was saved, and shared the link with the next block. In the test, one lasted its whole 30 s.

**Cause.** A reader asked only once whether its owner had a chunk.

**Fix.** It asks every 50 ms, and gives up the download.

**Test.** `ledgerclient.TestADownloadEndsOnceTheOwnerHasTheChunk`.

**Cost.** One goroutine for each chunk that is being fetched.

**What remains.** On a thin link a node still asks several peers for one chunk, which K8's test covers. False bytes show only at a chunk's end, so two faulty peers can always make it take three copies.

**Not taken.** Asking no fourth peer while three are sending. Two faulty peers and a crowd at one honest peer could then hold up a node on a good link.
