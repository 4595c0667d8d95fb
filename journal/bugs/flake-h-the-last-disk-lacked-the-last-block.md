# Flake (h): tests wiped every disk that held the last block
Status: fixed

**How it showed.** `TestAQuorumOfEmptyDisksDoesNotFoundTheChainAgain` failed once in CI, under the race detector. All four nodes had block 6, knew of a commit for 7, and made no block.

**Cause.** The test stopped four validators at any moment, and wiped three. Those three are a quorum, and had just signed block 7. The fourth had their votes in its log, but not the block.
The ledger then rightly halts, since a reader may have that block, until `quayside act`. Making the fourth node deaf to block parts gave the same heights and log lines.

**Fix.** The test was wrong, and four others shared its assumption. Each now stops one validator first, so that every later block needs the vote of the disk that survives.
They wipe the same disks, and assert the same.

**Wrong guess.** Two nodes never logged that they vote, so it looked like a fault in rejoining. They were waiting for block 7.

**Cost.** Two more blocks in each test.

**Second reading.** As strict: no assertion changed, and the case that is left out is [LE6](LE6-a-block-that-every-holder-has-lost.md)'s.
The package's other tests that stop all and wipe do not share the assumption. They keep a quorum's disks, wipe every disk, hold the last block by design, or go on by an act.
