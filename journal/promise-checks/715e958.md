# Archives, relays, market data and split verifiers

These runs came as their scenarios were written. All had [seed 806970155](715e958-806970155.txt), and five cores that other work shared. None was a full check.

| part | build | scenarios | broken |
| --- | --- | --- | --- |
| 1 | b47063b | `backlog`, `turns`, `censor`, `beaten-liar`, `more-nodes`; `decrees` did not finish | none |
| 2 | 715e958 | `relays-restored` | RELAY-1, RELAY-4, RELAY-5, MARKET-4 |
| 3 | 715e958 | `relays`; `archive` ran out of its ten minutes | RELAY-1, RELAY-2, MARKET-4, MARKET-5, NODE-1, NODE-2 |
| 4 | 715e958 | `hold` | none |
| 5 | 715e958 | `archive`, which ran out of time again | ARCH-4, which only its record shows |

## Faults of the product

| row | what was seen |
| --- | --- |
| RELAY-5, with RELAY-1 and RELAY-4 | Neither relay noticed a restore. Feeds went on from a lost block into the new history, and old cursors were served. A verifier that was replaying anew had opened their streams with no signing id. Fixed in bb5e33e. |
| RELAY-2 | A relay sent a candle that had closed long before, with its true figures, ahead of the latest. Fixed in f507971. For two commits the judge allowed that, and it no longer does. |
| ARCH-4 | 45 s after their store had stopped changing what it gave, three ledger nodes had not yet replaced a volume of 8.5 MB. They later took 24 s. The load average was over 100, and the cause was not found. |
| NODE-1, NODE-2 | The ledger twice made no block for 40 s, with no validator struck. A drill had first call on two of the cores, and the cluster beside it nearly stood still too. Starved cores are likely. That clears nothing. |

In part 5, a liar that began while three of five archives failed came too late for a window of 100 blocks in all ten tries, and one that began under a hanging store came in time.
It replays from block 1, so a reader may be slow to leave nodes that refuse old blocks. That was not measured apart from the load.

## Faults of the checks

| check | what was wrong |
| --- | --- |
| `decrees` | Its amendment took the old default work down by 6%, which was over half of the new default. It now takes that down by 7%. |
| MARKET-4, MARKET-5, and RELAY-1 in part 3 | The judge wanted a withdrawal's line before its fee's. No document gives an order. |
| `archive` | Its liar now comes before the store fails, and duels slowly throughout. It waits for health between faults, since `status` was still naming the one before. |

## A second reading

| change | verdict |
| --- | --- |
| `beaten-liar` sets fees through its onlooker | As strict. The onlooker has no key, so no honest stake plays early, and STAKE-4's check is the same. |
| `decrees` holds an amendment to NODE-2 | Stricter. It still spared the disks, for a reason that had gone with the pause, and now does not. |
| listed assets in a field of their own | As strict on amounts. It does not check which field has them. |
| WEEK-2's period | It is now held to one exact length, and a chain founded with a week must have periods of a day. |
