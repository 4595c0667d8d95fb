# OP11: `GetChain` named the old guest image after an upgrade

Status: fixed

- **How it showed.** After a rules upgrade, `image_hash` was still the founding image.
- **Cause.** The field was filled once, from the genesis.
- **Fix.** It is read from the ledger's state, as the game's terms beside it already were. The other fields that come from the genesis cannot be changed by a decree.
- **Test.** `TestAChainOfEdition0IsUpgraded`.
- **Cost.** None.
- **Second reading:** checked in `CheckTerms` that no decree can change the other fields, and that no client compares this one with the genesis.
