# D4: machines that split the batches lost the duel if one was down

Status: fixed

**How it showed.** By reading: with `share_batches`, a machine made no move in another's batches, and kept none of their frames. One machine down for a clock lost the stake of all.

**Cause.** The setting traded that for disk and time, to reach a million a second.

**Fix.** `share` and `share_batches` are gone, and neither was released. Every machine with the key surveys every batch, and makes every move that the ledger shows waiting.
Moves are signed one by one, so two machines cannot displace each other's.

**Test.** `verifier.TestEitherOfTwoMachinesWithOneKeyWinsAlone`. No test can fail without the fix, since the settings no longer exist.

**Cost.** More machines no longer make a dispute's moves quicker.

Second reading: only tests of the removed settings were deleted, and no page still names them.
