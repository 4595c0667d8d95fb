# D23: a decree could raise the caps of a chain that has no brake

Status: fixed

**How it showed.** `decree game --set limits.block_signatures=N` on a ranked chain passed with no floor, and so did an amendment that dropped the floor and kept the caps. An operator could then outrun every verifier, and none could brake.

**Cause.** The ledger compared caps with the floor only if there was one.

**Fix.** Terms with no floor may not allow more signatures or work than the floor in force, or the caps if there is none.

**Test.** `ledger.TestNoDecreeRaisesTheCapsOfAChainThatCannotBeBraked`.

**Cost.** A chain that wants higher caps must take a floor with them.

Second reading: read. It touches only amendments, which b792e2f does not have.

The rest of that case showed no fault: `ledger.TestTheBooksMoveOnceTheDuelsAreOverWhateverElseIsDecreed` moves the books with a duel in the pause, an unpaid withdrawal, no operator,
a decree that is cancelled and renewed, and an amendment before, during or after the move. It runs the ledger on a toy machine; `exchange.TestFullBooksMoveInTheFramesThatTheLedgerGivesThem` has the full books.
