# Room for cancels, and a turn for light keys

With 96,000 keys offering five times the caps, a maker's cancel was refused like anything else, and 2,888 trades took its quote meanwhile ([SQ941](bugs/SQ941-cancels-were-refused-while-takers-traded.md)).
[The sequencer's page](../docs/operators/sequencer.md#room-for-cancels) has the result.

The runs had seven validators, three sequencers and the clients on four cores of a busy Xeon host, which withheld nothing. A block took about 3,880 transactions every 2 s. Ten modest users each paid every 2 s,
and a maker quoted and cancelled in turn. An eighth of the flood was cancels, mostly of no order. Each row is one run of 50 s.

| the nodes | longest wait of a cancel | trades after its refusal | longest wait of a modest user | of the flood |
| --- | --- | --- | --- | --- |
| as they were | 6.9 s | 2,888 | 6.6 s | 9.9 s |
| room for cancels, and seniority | | 0 | 4.8 s | 38 s |
| a refused cancel does not count as use | | 0 | 5.7 s | 9.8 s |
| steeper seniority, which also overrides the share of a light key | 0.010 s | 0 | 5.9 s | 9.6 s |
| a block and a half is kept, and not one | 0.044 s | 0 | 5.7 s | 9.7 s |
| what is kept is remembered for a second (two runs) | 0.027 s | 0 | 2.3 s | 3.9 s |
| **and nothing is kept until some have waited a second** | 0.016 s | 0 | 4.1 s | 4.9 s |

Blocks stayed full. In the last row 99.9% of refusals took 39 ms at most. The slowest of any run took 178. The last has only 47 cancels, so the checker's `cancels` sends 2,000, through every kind of node.

## Which cancels

| option | why not |
| --- | --- |
| all | The flood's cancels alone were 60% of the cap, and a cancel of nothing is free. |
| a share of them for each key | 100,000 keys have more shares than a block has room. |
| accept, and punish a key whose cancel found nothing | Each key's first is enough. And honest cancels often lose a race with a fill. |
| a credit for each accepted order | It costs every order a write, and is lost with the leader. Another key of the account has none. |
| **those that name an order that is live in the preview** | It takes the rules' lock once for a batch, but only under pressure. |

These were argued, and only the last was built. An order that is cancelled was first accepted within the limits, so the room cannot feed itself.

Only the leader can look, and only a gate knows that a sender is over its share. So a gate marks such a cancel as spare. The count rides in the job's id, which an earlier leader only echoes.

The room is also one block on top of any backlog. When the ledger falls to its safe limit, the backlog is many blocks at once, and a fifth block would never be reached.

## Nonces

| option | why not |
| --- | --- |
| let what was refused come in with the cancel | An order and its cancel would carry any payment past the limits, for ever. |
| sign the cancel under the first refused nonce | One transaction is given up, and not all. But the cancel's id and outcome would not be those that its caller holds. |
| **fill the refused nonces with cancels of nothing** | They use room, so they are bounded by the live cancel's size and by a pool. |

The cost is that a refused payment ends as not taken when a cancel follows it. Three things still held a cancel up:

- A connection remembers a refused nonce, and refuses later ones. With a pool of connections, the nonce had been filled through another. That made 8 of 1,000 cancels late in the checker, and none once it was fixed.
- A client sends again what no mark has covered in four blocks, which under overload is common. That was refused, and stood first in the queue. We found this by reading.
- A transaction whose answer was lost was never withdrawn. A refusal proves nothing either, and the chain settles both alike.

## Seniority

Shares cannot choose among keys that have all had nothing. A count of each waiter's place would be exact, but keys that give up would hold places, and leave blocks empty. So what is kept has a limit, and goes by age.

It went wrong three times. Spare cancels that the leader refused counted as use, so their keys starved. Keys that were served every second gained seniority over lighter newcomers, and `TestOverloadRefusesTheHeaviest` failed.
And what was kept followed the number waiting, so it vanished as a block let them in. We tuned two constants before we looked at who waited, and saw that.

A short spike could then still start it, and on starved cores that test failed once in 49. Counting only those who had waited a second cured that, but a modest user then waited 7 s,
probably since a gate that kept nothing took the others' room. So those now only start it, and it lasts 8 s or more. The test then refused nobody in 40 runs.

## Not done

When the leader's cores are the limit, a cancel waits 0.5 to 1 s in the same queue as all else. No later order passes it. To let it overtake, gates must leave it out of their estimate of that queue, which goes by the last answer.
Nothing here has been run at the full caps.
