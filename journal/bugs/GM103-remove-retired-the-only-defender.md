# GM103: `configure --remove` retired the only challenger that could defend

Status: fixed

**How it showed.** A model tester found it, on 80eb7e1. The command refused while all was well. It passed if the ledger stalled for three blocks, or the old challenger was restarting, even when the successor had no bond.

**Cause.** A challenger that was not ready counted for nothing, so those that stayed were never looked at.

**Fix.** One that is down or stale counts as having a stake and a full allowance. It can go only if another is seen to be ready with as much.

**Test.** `health.TestAVerifierIsNeededUntilItsSuccessorHasAsMuchAllowance`, and `operate.TestTheLastChallengerCannotBeRemoved`.

**Cost.** No challenger can be removed while the cluster is down. Under a long window a dead one stays listed until its successor has a full allowance.
