# When the ledger's limits call for a shorter backlog

The leader accepts up to four blocks of transactions ahead of the ledger. The design of edition 4 argued that this is too much in two cases.

## A dispute fills the ledger

The ledger takes no chunk once its undecided data reaches a limit (R12), and the leader closed only then. In a test with one client,
350 accepted payments of 25,200 were left unposted, until a batch should be decided.

| option | verdict |
| --- | --- |
| Close four blocks before the limit | The ledger would then never say that it is full, and `status` and the clients go by that. |
| Count the backlog at the safe limit all the time | At raised caps four blocks count as 32, which is all the slack that a calm chain has. |
| **Count it in the next block's room, and keep one block spare** | Chosen. The last batch's worth before the limit comes at the safe limit anyway. |

The refusal is `OVERLOADED`, since it passes when the backlog drains. The last two blocks fill one batch at a time, so the ledger does reach its limit.
With the change the test leaves none. The last batch can still be cut off if it spans two blocks, or if the inbox takes the room first.

## A full inbox falls due

The leader asks for two blocks' intake of the inbox, and for more once those are placed. With four blocks of backlog that is under half of what can come,
so items fall due, and overtake accepted transactions. This was argued, and not staged.

Once an item that was asked for has used a third of its time, which is 10 blocks by default, a block of backlog counts as eight. To refuse everything
instead would refuse the cancels of a hold, which keeps forced orders waiting on purpose. Raising the pressure also keeps refusals fair.
In the test, whose ledger withholds chunks, all of 1,000 payments were accepted before, and under one block's 504 are now.

The tests are in `internal/node/sequencer/ledger_room_test.go`.
