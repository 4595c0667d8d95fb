# Blocks of safety left, in a duel

## The problem

The first staged attack with no challenger running showed a watcher at a full window of safety (120 of 120 blocks) until the very block in which
a false root became final. `low_safety` and `diverged` were logged in the same millisecond. The test passed all the same, since it asked
only whether the alert fired, and not when.

The figure assumed that while the true root has a backer, the ledger waits out the grace period. But a backer that is down loses on
time, and if the window has closed by then, the false root is final at once. A dead challenger is the very case that the warning is for.

## Options

| bound on how long the true root keeps a backer | verdict |
| --- | --- |
| None: count down to the window's close. | Raises the alarm in every late duel, though the honest side is winning. |
| One clock from the liar's first backing. | A slow liar spends its own clock, and raises the alarm. It also misses a loss in another batch's duel. |
| The lowest clock of any stake on a true root. | Anyone can back the true root, go silent and raise the alarm. |
| For each true root, the last of its backers' earliest losses. **Chosen.** | Exact. It looks only at stakes that are in duels, 512 at most. |

So during an attack the figure is now the honest side's clock, or the rest of the window if that is longer. The test checks the order of the two log lines.

## An attack that no alert saw

On a crowded machine `TestWatchersAndAlerts` waited for ever for `InvalidRoot`. Prometheus's samples showed why: five false roots had come and been
beaten between two scrapes, 2 s apart, and the rules read gauges. Slower blocks would have hidden that, but a watcher scraped once a minute would miss a real
duel in the same way. The verifier now counts each alert as it begins, looking once a block, and the three rules about duels also fire when a count rises.
