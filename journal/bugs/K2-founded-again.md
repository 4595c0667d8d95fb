# K2: empty disks founded a young chain again
Status: fixed

**How it showed.** In a chain's first ten minutes, four of five validators lost their disks while the fifth was down. They signed a second block 1.

**Cause.** A bare quorum could make the first block for ten minutes after the genesis's date, so that a cluster could start with a node missing.

**Fix.** The clock is gone. The first block needs word from every validator, by [K1](K1-a-quorum-of-old-disks.md)'s rule.

**Tests.** `validator.TestAQuorumOfEmptyDisksDoesNotFoundTheChainAgain`, which no longer backdates its genesis, and `TestGenesisNeedsEveryValidator`.

**Cost.** A new chain does not start until every validator is up.

Second reading: read every test, tool and procedure that starts validators. Each starts all of them, or one at a time. The test of the first block fails with the rule taken out.
