# EX91: the explorer had dead ends

Status: fixed

Found by trying the explorer in Chromium as a new user would.

| showed | fix |
| --- | --- |
| choosing a stake changed its game far off the screen | the game scrolls into view |
| overtime's end was only a block number | it has a time too |
| a batch's "2 transactions" listed 25, later batches' first | the link carries the batch's end |
| a stake that lost in another batch led nowhere | it links there |
| a paid withdrawal had no time and no links | `GetWithdrawal` names its transaction, and the page finds the block that paid it |
| an order showed neither its id nor what rested | it shows both |
| the rounds' games added up to more than the total | a game counts in each round that it lasts, and the table says so |
| times had no zone, whole keys needed a tooltip, and light badges had a contrast of 3.2 to 4.1 | a zone, a tap, and at least 4.5 |

- **Tests:** in `web/test/`: `explorer`, `trouble`, `format` and `contrast`. The link to another batch is tested on a changed answer, since which batch puts a stake out depends on timing.
- **Cost:** three more reads on a paid withdrawal's page.
