# OP26: a zeroed file passed for a later release's, and its node never started

Status: fixed

- **Found by** a tester of the core, and repeated by a tester of the clients' fixes.
- **Showed:** a sequencer or verifier exited at every start, on a file that was zero from just after its name. It advised running another release.
- **Cause:** any version but this release's was taken for a later one, also 0.
- **Fix:** version 0 is damage, which those nodes mend.
- **Test:** `disk.TestAFileThatIsZeroedFromAnyByteIsDamagedAndNotALaterReleases`.
- **Cost:** none.
- **Not changed:** other garbage from that very byte on still stops the node. Taking it for damage could discard a later release's file, whose checksum may be another.
- **Second reading:** on real processes, a sequencer started with `chain` or `raft/ballot` zeroed from byte 8 or 12, and the cluster went on with the right balance.
  A verifier started with `on-trust`, `replay/snapshot` or `history/chain` zeroed from byte 0, 8, 12 or 16. No existing test was changed.
