# RU80: the upgrade to edition 2 voided accepted frames

Status: fixed

- **How it showed.** A sequencer of 0.2.0 declares no work for a transaction that has expired. If its frame waited through the upgrade's pause, edition 2 skipped all of it, with other users' accepted transfers.
  A smaller shortfall left their orders `cut_short`.
- **Cause.** Edition 2 wanted the fixed work of every transaction, and only the changelog asked for sequencers to be upgraded first.
- **Fix.** As in edition 1, a frame keeps nothing for a transaction that has expired. The old sequencer declares at least the fixed work of any other, and what had expired for it still has.
- **Test.** `exchange.TestAFrameKeepsNoWorkBackForWhatHasExpired`. `machine.TestHeaviestFrameOfExpiredOperationsFitsTheOverhead` has the step limit.
  On real processes, a sequencer of 0.2.0 accepted a transfer behind 200 expired ones, and it was paid in edition 2's first block.
- **Cost.** An operator can again fill a block's spare bytes with operations that no work pays for, as it could when the caps were set. `--padding` now does so with expired ones.
  `bench replay --seed 7 --attack queues --padding --accounts 100000` took 7.2 s, against 9.2 s with `--edition 1`: one run each, on 4 cores of a busy machine.
- **Rejected.** The ledger cannot see a sequencer's release, or its log, so it cannot refuse the decree. An exemption for the first blocks fails, since old sequencers stop at the switch and may be upgraded any time later.
  A new leader could raise the declared work, which no user signs, but the chunks are already cut and linked by their hashes.

**What else was tried across the editions, and held.** Each image ran 53,000 to 69,500 frames of new and old encodings, with flipped bits, extras, trailing bytes and wrong counts. All gave the native root, and no witness lacked a cell.
On a devnet that had skipped to 2,228,225, transfers to skipped accounts were refused, a new key traded, and a new verifier replayed it. The gateway held 357 MB.
`machine.TestGuestAndNativeAgreeThatNobodySignsForOrPaysASkippedNumber` and `gateway.TestASkippedKeyIsUnknown` have the forgeries.

**Second reading,** on real processes of 86ce690. Sequencers of 0.2.0 accepted two frames that waited through the upgrade. Transfers were paid behind 200 operations that a key had no right to, behind failed ones, and behind a revocation.
But under edition 2 that revocation swept with its frame's spare work, and left another user's order `cut_short`. No money was lost. Such a frame has no extras, so this is what remains of [SQ3](SQ3-one-user-spends-others-work.md), and is not mended.
