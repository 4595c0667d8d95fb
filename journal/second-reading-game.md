# A second reading of holds, deeds, scouts and the drill

A model that wrote none of it read the changes from 807db0d to af75e02: the ledger's rules, the replica, the defender, the engine and the drill. It looked for a false root made final, money paid wrongly, an unchecked answer and a halt.

## Found

| what | outcome |
| --- | --- |
| A restore could silence a challenger that had leapt ahead. | [GM77](bugs/GM77-a-restore-silenced-a-challenger.md) |
| A hold stops an old release with batches undecided, and no alert came first. | [GM78](bugs/GM78-an-upgrade-stopped-a-challenger-unannounced.md) |
| The guide gave a challenger 75 Mbit/s. Full blocks now take 160, and a scout fetches each again, so below 320 replay might never catch up. | The guide asks for 500. That is by arithmetic: no capped link was tried. |
| A sequencer's `node.toml` said that its sources need not be trusted. Under a long window it takes their state unproved. | The comment says so. |

## What held

| doubt | why not |
| --- | --- |
| A short window's hold halts the ledger, or lets a dispute span two images. | `BearsAnyOrder -wanders 80` passed. It mixes decrees, restores, liars and moves to a short window. |
| Old blocks replay differently. | Editions 0 and 1 still pause under a short window, and the sweep is not hashed before sales open. `e2e/released` passed. |
| The sweep drops a true deed, so that its payee is paid twice. | It takes only deeds bought by the final batch's block, once all of that batch's withdrawals are paid. So only a buyer of what was not yet posted can lose. |
| History names the buyer of a swept deed. | It looks only from the withdrawal's own block on. |
| A state taken on trust is backed with a stake, after a restore. | A waypoint is inherited only if the engine's first state was final there. |
| Journals that are sorted on several cores give another state. | The tests of `state`, `execute` and `replay` passed with `sortingBytes` at 4 KiB. At 64 bytes and with `-race`, those of `replay` did not finish in 8 minutes on a busy machine. |

## The tests that were changed

| test | verdict |
| --- | --- |
| `operate`: `Outage -week` | As strict. Its outage, rests, liars, seeds and checks are the same, and two runs with an upgrade were added. It was read, and not run again. |
| `sequencer`: the two pause tests, now on edition 1 | As strict: no check changed. `OutlastsALongPause` also passed once on edition 2, with a change of the window as its pause. |
| `ledger`: the pause tests, now on edition 1 or with a new window | As strict. The hold has a test of its own. |
| `operate`: `TestRulesUpgrade` | It rightly lost its check of the pause, but nothing replaced that. No test now has the words of `status` for a pause, and those for a hold need `-week`. |
| `replay` and `trace`: those of several probes | They went with the mechanism. The test of power loss still tries every write. |

## The drill

Its limits are unchanged. It is harder in its attack, in the mob's frames, and in counting only distinct frames as on target. These could make it easier:

| change | do the docs say so? | verdict |
| --- | --- | --- |
| The challenger keeps no history. | yes | Easier. `watch --key` and older homes do keep it, and no such verifier has passed. |
| The liars take roots from the verifier's surveys. | in part | No easier for the clock. But a pass needs only the first batch's root checked, and the share of work done comes from the same batches. The run at `400k` checked 23 of 26, and at `1m` about 7. |
| The liars' replay runs on lanes, as the verifier's does. | no | A fault in lanes could now give both the same wrong root. Other tests must find those. |
| The operator repeats 256 nonces. | in the journal | No easier: neither the link nor the engine's store compresses frames. |
| `--disk-gb` | yes | No easier in bytes read, since each opening pays for the whole file. |

The pass at `400k` had 2 blocks of clock to spare. It came before scouts under a short window, the reading ahead of journals and the count of distinct frames, so it is not a run of the present code.
No run has had `--overtime`, though a hold at the caps now fills the backlog with no liar at all.
