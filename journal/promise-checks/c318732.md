# Sales, listings, new orders, turns and a long window

These runs came as their scenarios were written. All had [seed 305875199](c318732-305875199.txt), and six cores that other work shared. None was a full check.

| part | build | load average | scenarios | broken |
| --- | --- | --- | --- | --- |
| 1 | 99c85a0 | not noted | five new ones; none finished, since the checker gave the wrong key as the admin's | LIST-1 for that; WEEK-2 |
| 2 | 99c85a0 | 135 to 200 | the same; a judge panicked, and only `dead-man`'s record was whole | READ-5, ORDER-9, HIST-1; its report was not kept |
| 3 | 8874f05 | 180 to 260 | `sales`, `long-window`; `lane` did not finish | NODE-2, READ-5, HIST-1, WEEK-2, LIST-3, LIST-5 |
| 4 to 6 | 8874f05 | 180 to 260 | `onboard`, `lane`, and `turns`, whose first caps `init` refused | NODE-2, READ-5 |
| 7 | 8874f05 | 40 to 65 | `long-window`, `restored-ledger`, `thieves`, `makers`, `expiring` | READ-8, WEEK-2 |
| 8 | c318732 | 30 to 45 | `turns`, `dead-man`, `calm` | LIST-1 |
| 9, 10 | c318732 | about 30 | `sales`, `long-window`, `upgrade` | READ-8 |

## Faults of the product

| row | what was seen |
| --- | --- |
| READ-8 | `WatchBook` leaves ended orders out only in a page at the node's head. Others show lots that cannot trade, some of which had ended over 100 blocks before. The judge files this one kind apart from READ-5, so that it hides no other, and excuses neither. |
| LIST-1 | `market add` was killed, and run again before its transaction landed. That run exited with 3 and said that the name was taken, though the market was listed as asked. A third exited with 0. |
| NODE-2 | Four pauses of 10.3 to 11.7 s, with one validator of five struck. In the two that were traced, the other four answered and made no block. Starved cores are likely, since `sales` and `turns` had none at a lower load. That clears nothing. |

A window of 1,260 blocks has periods of 195, where the manual said a seventh. WEEK-2 now wants at least a seventh. A posted `set_fees` does not show its rates, so the checker records what it asked for.

## Faults of the new checks

| row | what was wrong |
| --- | --- |
| ORDER-9 | It counted orders that had tickets before the outage. POST-2 puts those ahead of the hold. |
| HIST-1 | The judge did not index the operator's own transactions. |
| READ-5 | A node that is behind its reader names older blocks, and the judge took the book back to them. It now keeps the highest block named. |
| LIST-3, LIST-5 | Two users ran `leave` in one folder, which it refused clearly. |
| WEEK-2 | Twice the verifier showed a full allowance after its outage. The scenario had not waited until it was in a duel, so WEEK-1's passes in parts 3 and 7 show little. |

## A second reading

| change since 86ce690 | verdict |
| --- | --- |
| POST-7's gaps | As strict. A jump is excused only if the posted order has that very jump behind a copy that POST-2 allows. Receipts and the reset's ticket find gaps that sequence numbers could not. |
| `rebuilt-challenger`'s wait | As strict. ROOT-3 still bounds the dispute, and one that outlasts the wait is no pass. |
| a restore's skip by date | The number is now worked out and not copied, but from dates that nothing checked. They are now held to the checker's clock. `restored-ledger` has a third restore, after every node's home has gone back to its founding. |

ORDER-1 checks that an order called `ended` has ended, and not that every such order is announced. Its later `cancelled` is checked.

## A third reading

It was of the code, and no fault was planted.

| change | verdict |
| --- | --- |
| ORDER-9 | Right. It leaves out only forced orders and those first sent before the outage, and a missing hold, cancel or trade still fails. |
| HIST-1 | As strict. The operator's transactions are now compared like any others. |
| READ-5 | As strict. The book must equal the model's at the highest block named, and READ-8 only renames a failure. |
| LIST-3, LIST-5 | The change is to the users' folders, and not to a judge. |
| WEEK-2's allowance | It now needs a duel first, and allows 10 blocks for the liars' move. It would miss an undercount of that much. |
| WEEK-2's period | Weaker, as the manual now is: nothing bounds a period from above. |
| the brawl's count of stakes | It excuses more seeds, but only those with more stakes than seats, which is [GM2](../bugs/GM2-crowd-outlasts-the-window.md). |
| RU84's test | Stricter. The forced order must now trade. |
| the drill's tests | Stricter, with a case for each limit. The test of when the verifier is killed went, and a whole run counts only that it was, twice. |
| the store's tests | Each that went has a successor. Power now fails at every write, and damage must be mended, where it only had to be named. |
