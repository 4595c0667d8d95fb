# Flake m: the wrong file took a test's failed sync

Status: fixed

- **How it showed.** Under the race detector on crowded cores, the node of `TestANodeThatFailsTurnsClientsAwayBeforeItClosesItsPort` never closed its port.
- **Cause.** The test failed the next sync of any file. A sequencer saves its last header every second, and only warns if that fails. Its log showed that warning.
- **Fix.** `FailNextSync` takes a folder, and the test names the Raft log's. The product is unchanged.

That run had twelve clusters at once on eight shared cores, and was stopped after 24 tests. Three others failed:

| test | cause | now |
| --- | --- | --- |
| `TestADiskFromBeforeAWipeRejoinsWhileAPeerIsDead` | 790 transactions were accepted in all, too few for a snapshot | it and two others wait while the load is served: for 90 s and 20,000 transactions |
| `TestOnlyATrueGapIsRefused` | it got no refusal; probably "unknown", which is due after 1.8 s, while a gap is held for 1 s | unchanged |
| `TestAStoppingNodeAnswersWhatItHasTaken` | its call got no log id; probably the 2 s of draining ran out | unchanged |

The last two judge the product's own limits of time, so CI still judges this package's assertions only without the detector. One at a time, all its tests passed under the detector, on four cores with a load average of over 40.
