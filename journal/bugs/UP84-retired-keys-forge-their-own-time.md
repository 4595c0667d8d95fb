# UP84: retired keys can forge a proof of their own time

Status: partly fixed

**How it showed.** It was [UP82](UP82-retired-keys-spoke-for-the-present.md)'s limit. The founders' keys sign another block 2, dated before they left, over a state with an invented account. `proof check` printed "Proved".

**Fix.** Given a network, the check asks the ledger nodes for that block, and more must agree on it than may lie. A true old proof passes, and the forgery exits with 9. If they cannot say and the signers have retired, the check fails.
With `--genesis` it says what it has not proved, and does not print "Proved" for retired signers.

**Not taken.** An accumulator of block hashes in the state would let the present set vouch for any old block, also a pruned one. But a saved proof still needs the network to get that path, and released chains have no such accumulator.
Keys that evolve, with each block's key erased, protect only against owners who did erase them, and those could as well destroy the key.

**What is left.** With no network, a forgery is byte for byte what the same keys would have signed in another honest history. So a check that passes old proofs passes it.
In the same way, a reader with only the genesis that reaches only retired nodes sees what it would if they had never retired. One honest node, or `handovers.bin`, ends that.

**Tests.** `client.TestTheLedgerTellsAnOldProofFromOneThatRetiredKeysForged` and `ledgerclient.TestOneHonestNodeExposesRetiredValidatorsToANewReader`.
`client.TestAProofThatRetiredKeysForgedIsRefusedWithNoNetwork` and `ledgerclient.TestANewReaderThatReachesOnlyRetiredValidatorsIsNotMisled` are expected to fail.

A failing exit status for `signers_retired` was weighed too. It would fail true old proofs, which must pass, and a checker with no `handovers.bin` does not know that anyone has retired.
