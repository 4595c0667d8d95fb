# GM113: A full pool keeps a forced exit out cheaply, when a block takes few

Status: open

**How it showed.** By reading, while [GM109](GM109-a-forced-exit-was-cheap-to-keep-out.md) was fixed. 2,048 funded keys that each outbid a forced transaction fill the pools, so it never gets to be the oldest.
They pay only for those that land: 32 a block under a long window, and one while the inbox is rationed, where 52 are promised. The user is told to raise the tip, which gets it in.

**Cause.** A full pool admits by price alone.

**Left to try.** A ledger fee that rises as the intake shrinks, so that each landed item pays for its share. Clients would have to learn it.

**Test.** `ledger.TestAFullPoolKeepsNoForcedTransactionOutCheaply`.
