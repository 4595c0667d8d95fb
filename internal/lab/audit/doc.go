// Package audit judges a run from the outside.
//
// A record is a folder: the genesis, the opening file, the signed blocks, and
// every call that clients made with its answer. The audit trusts the validators'
// signatures and nothing else that a node says. For each promise in
// docs/watchers/promises.md it answers held, broken (with the earliest example) or not
// exercised.
//
// It makes three passes, so that a record need not fit in memory:
//
//  1. It collects the reads of state, by the block that each names.
//  2. It replays the blocks through package model, checks those reads and the
//     ledger's promises, and keeps about 30 bytes for each posted transaction.
//  3. It checks every receipt, mark and feed message against those.
//
// Say a client was told "ticket 7 is posted by block 40". Pass 2 finds that
// transaction's id in block 41. Pass 3 then reports POST-1 as broken.
//
// The model cannot hash, since the state's layout is no part of the documents.
// So the true root of a batch comes from a clean run of package exchange, in
// chain.go, and what the state means is checked by the model alone.
package audit
