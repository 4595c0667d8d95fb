# RU90: waived fees filled the outbox for next to nothing

Status: fixed

**How it showed.** By reading. An account costs 100 units, and leaves without a fee once for each asset. With 1,000 listed assets, 8,389 accounts that each held one unit of each could fill a week's outbox, for a hundredth of the fees.

**Cause.** The waiver dates from when a chain had at most 64 assets.

**Fix.** In edition 2 such a withdrawal finds no room once the outbox is over half full, unless it is the first of a forced transaction. The refusal does not use up the waiver.

**Tests.** `exchange.TestWithdrawalsThatPayNoFeeCannotFillTheOutbox`, `machine.TestGuestNativeAndModelAgreeOnACrowdedOutboxAndALieInItIsFound`.

**Rejected.** A limit on an account's waivers would strand one with many assets and no asset 0.

**Cost.** Above 6 withdrawals a second at a week, an account with no asset 0 must get the fee, or force each asset out.
