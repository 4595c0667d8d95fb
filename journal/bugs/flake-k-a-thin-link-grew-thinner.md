# Flake k: on busy cores, a test's thin link grew thinner

Status: fixed

- **How it showed.** On starved cores, the challenger of `TestAThinLinkIsReportedAndDoesNotClog` lost its duel by the clock.
- **Cause.** The test's link. It slept for each KiB, and each late waking was lost from its 64 KiB/s.
- **Fix.** A late waking shortens the next sleeps. The rate, the attack and the limits are as they were, and the product is unchanged.

On one core, with three copies of the test where there are busy loops:

| busy loops | before: KiB/s | longest wait, in blocks | after: KiB/s | longest wait |
| --- | --- | --- | --- | --- |
| 0 | 54 | 15 | 63 | 14 |
| 8 | 28 to 30 | 41 to 50 | 63 | 40 to 49 |
| 24 | 9 to 10 | all three lose | 63 | 70 to 80, and all win |

The rate is over the time for which the link was held. The test allows a wait of 39, so it still fails where it has a tenth of a core for its ledger, its liars and its challenger. With a fifth it passed, twice.

`TestACrowdedChainIsJudged` is said to have timed out once on starved cores, but no log was found. It passed in 78 s on five shared cores, and in 126 s on one core beside six busy loops. Later it passed four times more, two at once on twelve crowded cores. It was not changed.
