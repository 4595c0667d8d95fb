// Package game decides which root of each batch becomes final, by duels.
//
// Anyone may lock one bond as a stake and back a chain of roots. A batch waits
// until duels have left one root, so money wins nothing. Up to a few hundred
// stakes all duel at once. More are dealt to tables, where liars must put one
// another out. The bond is tied to the supply, so every stake that could exist
// gets in. That is the open game.
//
// Under a [Long] window, stakes back a [Period] of many batches at a time, which goes by the
// number of its last. Each backing then has an allowance of time for outages, and the deal is in rows.
//
// Chains of the first releases played the ranked game, which is kept in ranked.go
// to replay their blocks. Nothing here or elsewhere plays it.
//
// Suppose Hal backs the true root of a batch of 16 steps, split in 4 parts at a
// time, and Lia, who is dealt first, backs a root that went wrong in step 9:
//
//	depth 0  Lia posts her hashes at steps 4, 8, 12 and 16
//	depth 1  Hal accepts 8 but not 12, and posts his at 9, 10, 11 and 12
//	depth 2  Lia picks the step from 9 to 10 and supplies its proof
//
// The ledger runs that step and gets Hal's hash, so Lia is out and forfeits her
// stake. Had she stayed silent, her clock would have put her out. When the
// window closes, only Hal's root has a backer left, and it is final.
//
// The package does no I/O, checks no signatures and moves no money. It knows
// the machine as one function, [Env.Step]. The ledger calls [State.Apply] for
// each transaction of a block, [State.Seal] for a new batch, and then
// [State.EndBlock], and carries out the [Transfer]s that they return. [Pool]
// fills the game's lane of a block, and [Draft] checks a proposed one.
//
// docs/watchers/protocol.md has the rules (R1...), and the argument for the invariants
// (GAME-1...) that comments here cite.
package game
