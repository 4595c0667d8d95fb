# Operations that say the end state

**Problem.** Testers kept finding keys that still spent after their owner had killed or limited them: [AP5](bugs/AP5-a-takeover-went-on-for-ever.md), [RU82](bugs/RU82-a-revocation-left-funds-held.md),
[RU100](bugs/RU100-a-limit-missed-a-grant-that-still-waited.md) and [RU101](bugs/RU101-a-revocation-missed-a-key-that-waited-to-be-added.md). Each client worked out a change from a state that had moved on.
An operation that names the end state cannot be stale. But an account may have any number of keys, and an operation's work is bounded.

| option for "these keys and no others" | result |
| --- | --- |
| Walk the account's keys, and answer `more`. | On paper: a thief adds keys faster than the owner's rounds end them. |
| Cap an account's working keys, and walk those. | On paper: it needs a second list, and does nothing for accounts that are past the cap already. |
| **Draw a line: keys below a number are revoked, unless this round kept them.** | Built. One transaction ends 5,000 keys for 32 gas. |

`revoke_grants` draws the same kind of line through a key's grants. `revoke_public_key` does walk, as far as 2,048 keys. Only a key with full rights can lengthen that walk,
and such a thief can add other public keys anyway, so the answer to it is `revoke_other_keys`. An index would have cost a cell for every key, and would have lacked those from before the upgrade.

The keys to keep are operations of their own, so that `frame.Op` needs no list. Keeping does not add unless it says so, or a phone with an old list would revive a replaced key.

**Cost.**

- Every transaction reads one more cell. The dearest order takes 1,160 instructions for each unit of work, and a revocation by number 993, of 1,300 allowed. Replay speed was not measured.
- The worst state grows by half a cell for each account and each key. The ledger still judges a decree's `memory_gb` by edition 2's count, since it must replay old decrees. The commands draft by the new one.
- No event names the keys that `revoke_other_keys` ends. Their grants keep their room until a `sweep` names the key.
- An account with no money gets one key free, or a lost phone could not be replaced. So one fee can now take two places in the key table.

**Wrong guess.** The first build asked the new question when a key signed, and not when its resting order was met. The comparison with the model showed such an order alive.

**Edition 2's copy** keeps its prefetching, its turns and its preview, unlike the editions before it, since chains run on it at full load until their decree.
