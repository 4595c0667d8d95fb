# UP84: retired keys can forge a proof of their own time

Status: partly fixed

**How it showed.** It was [UP82](UP82-retired-keys-spoke-for-the-present.md)'s limit. The founders' keys sign another block 2, dated before they left, over a state with an invented account. `proof check` printed "Proved".

**Fix.** Given a network, the check asks the ledger nodes for that block, and more must agree on it than may lie. A true old proof passes, and the forgery exits with 9. If they cannot say and the signers have retired, the check fails.
With no network, a check that knows the signers to have retired refuses the proof. At first it only warned, and exited with 0.

**Not taken.** An accumulator of block hashes in the state would let the present set vouch for any old block, also a pruned one. But a saved proof still needs the network to get that path, and released chains have no such accumulator.
Keys that evolve, with each block's key erased, protect only against owners who did erase them, and those could as well destroy the key.

**What is left.** With no network, a forgery is byte for byte what the same keys would have signed in another honest history. So a check that has only the genesis passes it.
In the same way, a reader with only the genesis that reaches only retired nodes sees what it would if they had never retired. One honest node, or `handovers.bin`, ends that.

**Tests.** `client.TestTheLedgerTellsAnOldProofFromOneThatRetiredKeysForged` and `ledgerclient.TestOneHonestNodeExposesRetiredValidatorsToANewReader`.
`client.TestAProofThatRetiredKeysForgedIsRefusedWithNoNetwork` failed before the refusal. `ledgerclient.TestANewReaderThatReachesOnlyRetiredValidatorsIsNotMisled` is expected to fail.

**Cost.** A true proof whose signers have retired needs the ledger, and nodes that have kept its block. The tests and the checker asked that it pass beside `handovers.bin`, and now check it against the ledger.

Second reading: a true proof passed on a real chain that was upgraded from 80eb7e1, with a node down and with no network. No validator was retired.
