// Package game decides which root of each batch becomes final, by ranked duels.
//
// Anyone may lock a stake and back a root. A window holds only so many ledger
// transactions, so no game can hear every claim in a fixed time; this one
// hears them by rank. An honest stake has only to beat the liars that outrank
// it, and it duels all of those at once. Liars below it lose to it by rank if
// nothing has beaten them first.
//
// Suppose Hal backs the true root of a batch of 16 steps, split in 4 parts at a
// time, and Lia, with a larger stake, backs a root that went wrong in step 9:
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
// docs/protocol.md has the rules (R1...), and the argument for the invariants
// (GAME-1...) that comments here cite.
package game
