// Package era says who may sign a chain's blocks at each height.
//
// An era is a run of blocks with one set of validators, and is a consensus chain
// of its own. The genesis founds era 0. Every later one is opened by an [Act],
// which over two thirds of the set before it sign:
//
//	Change   a decree's: one member joins, leaves or is replaced
//	Resume   a stopped ledger goes on from its last block
//	Restore  it goes on from an older block, and later ones may have been lost
//
// Votes alone do not show that an act took effect: one faulty member could complete
// a draft that the others had given up. So a reader asks for a [Handover], which adds the
// era's first signed header. The new set signs that under a name that the act's hash
// gives, and its honest members do so only once the act is in force.
//
// Take a chain whose decree in block 100 replaces a member, and which is later
// restored from a backup of block 80. The first handover is the Change and the
// header of block 101. The second is that Change, the Restore that the changed set
// signed, and the new header of block 81. A [List] that is given both, or only the second,
// ends up with two eras: era 0 through block 80, and the Restore's from block 81.
package era
