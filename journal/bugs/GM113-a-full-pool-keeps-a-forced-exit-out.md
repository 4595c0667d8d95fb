# GM113: A full pool keeps a forced exit out cheaply, when a block takes few

Status: open

**How it showed.** By reading, while [GM109](GM109-a-forced-exit-was-cheap-to-keep-out.md) was fixed. 2,048 funded keys that each outbid a forced transaction fill the pools, so it never gets to be the oldest.
They pay only for those that land: 32 a block under a long window, and one while the inbox is rationed, where 52 are promised. The user is told to raise the tip, which gets it in.

**Cause.** A full pool admits by price alone.

**Weighed on paper, and none built.** Only what lands pays, and a bounded pool must turn somebody away. An attacker with funded keys can copy any rule that admits the user:

| option | why not |
| --- | --- |
| a fee that rises as the intake shrinks | The user pays it too, so the attacker still pays only one bid for each item that lands. |
| a newcomer evicts the newest, or one at random | The attacker's next newcomer evicts the user, for nothing. |
| a larger pool | It costs the attacker one send for each key, once, and lengthens the user's wait by as much. |
| a block burns the bids of 52 that it does not take | It keeps the ratio, but honest users pay for nothing whenever they crowd each other. |

A tip of one unit over the attacker's gets the transaction in, and the attacker must then pay that for every item.

**Test.** `ledger.TestAFullPoolKeepsNoForcedTransactionOutCheaply`.
