# GM112: A new standby locked a second bond

Status: fixed

**How it showed.** A model tester found it, on 80eb7e1. A key had lost a clock, staked again and taken the old stake back. A standby that replayed from before then had two live stakes within 5 s.

**Cause.** A node that is behind must still assert, and takes the tag from its old state. The ledger locks a bond for any tag that it does not know.

**Fix.** Such a node first asks the validators for the key's stakes. It holds its assertion back if more of them than can be faulty show a live stake that it has not seen yet.

**Test.** `verifier.TestAStandbyThatIsBehindItsKeysStakeLocksNoOther`.

**Cost.** An assertion from behind waits for a silent validator for half a block. After a node's first one, the next waits until it has followed that block.
