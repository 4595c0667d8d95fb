// Package ledger is the base ledger's state machine. It knows money, bytes, one
// instruction set and the game, and nothing of the exchange. It does no I/O:
// ledger nodes, sequencers and verifiers all feed it the same blocks, and
// compare its [State.Hash].
//
// A block passes through three stages, and each rule is in exactly one of them:
//
//	Decode  one transaction, no state   form, signatures, proofs, page hashes
//	plan    one block, state unchanged  caps, order, funds, who may sign
//	commit  cannot fail                 money moves, frames are placed, batches seal
//
// [State.Validate] is the first two, and [State.Apply] all three. The [Pool]
// builds a block by offering transactions to a plan, so what it builds is valid
// by the same code that will judge it.
//
// Take a deposit of 50 that arrives in block 100. The block moves 50 from the
// sender to escrow and adds an inbox item. The operator's next chunk says "inbox
// through this item", and the ledger places a deposit frame ahead of that
// chunk's frames. Had the operator stayed silent, block 130 would have placed
// it. Block 105 seals the frames so far into a batch, and a stake backs the
// state root after it. Once the game makes that root final, anyone can prove
// withdrawals under it, and the ledger pays them out of escrow, in order.
//
// A State and its Pool share one lock, which is the caller's. Views may run
// together, and [State.Decode] needs no lock at all.
package ledger
