# Flake g: one slow block changed the test of the byte cap

Status: fixed

- **How it showed.** Under the race detector on a crowded machine, `TestABlockAtTheByteCapPassesInRoundZero` saw blocks of 3, 3 and 2 chunks where it wanted one of 8.
- **Cause.** Since K8's fix a validator shrinks its proposals after one that was slow. The test ran its three cases on one ledger, so the first one's speed decided the others.
- **Fix.** Each case has a new ledger, and the same assertions.
- **Test.** The same.
- **Cost.** None. The product is unchanged.

Second reading: read it. The sizes, the counts and round 0 are asserted as before. It no longer shows full blocks in a row from one validator, which depends on speed.
