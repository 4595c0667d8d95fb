# V6: account 0 could fill the key table for nothing

Status: fixed

**How it showed.** With 100 units, which it kept, account 0 took all 2,097,152 keys. Nobody could then join or add a key.

**Cause.** The fees for accounts, keys and crowded books went to account 0, so its owner got them back.

**Fix.** Edition 1 burns them, like the other fees. Edition 0 is released and stays as it is, so an older chain is safe only once it is upgraded.

**Test.** `exchange.TestNobodyGetsBackWhatItPaysForRoom`. Without the fix, account 0 and an accomplice keep all their money.

**Cost.** A new guest image, and the operator earns nothing from these fees.

**Rejected.** Burning only what account 0 pays: its owner would pay from another account.

Second reading: burned fees stay in the asset's total, which is what the escrow checks sum. The checker's own model agrees with both editions in `full-keys`. Nothing found.
