// Package replay turns posted frames into states and roots, and keeps what a
// dispute over them may need.
//
// An [Engine] checks a block's signatures on all cores, and runs its frames close behind,
// a wave of 64 at a time. Its caller does this, and may give each of the first three a goroutine:
//
//	Prepare          each ledger block   its signatures are checked
//	Run              each ledger block   the head state moves; its changes are journalled
//	Publish          each ledger block   readers see it
//	Seal             each batch          the root
//	Checkpoint       each batch, later   a restart will resume from here
//	Finalize         when the ledger has decided
//
// A wave's journal holds old XOR new, so the same bytes move a state forward or backward.
// Once the journals since the last image are a few times its size, the next batch's end gets
// one: the whole state, with its hashes. With batch 7 final, 8 to 12 undecided and 13 open:
//
//	batch   6      7      8      9      10     11     12     13
//	     ──────┼──────┼──────┼──────┼──────┼──────┼──────┼─────▶
//	         image  final         image ▲        image        head, mirror
//	                                  probe
//
// The head is the only state that runs whole batches, and does nothing else. The mirror
// takes its journals a block at a time. It serves reads, surveys each block for the
// root after every wave, and is what images are copied from.
//
// Every other state is a cursor. It gets to any stretch of 64 frames from where it is, or from the
// image on either side. So what that costs depends on the state's size, and not on the window.
// One cursor is the final state, which serves proofs. In a dispute another is the probe, which
// goes to the stretch in question. A restart takes one to the last checkpoint.
// Each one's root is compared with the recorded one wherever it stops.
//
// A cursor that meets a damaged file runs that batch again, from the image before, and writes its files anew.
package replay
