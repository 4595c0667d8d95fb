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
// A wave's journal holds old XOR new, so the same bytes move a state
// forward or backward. With batch 7 final, 8 to 10 undecided and 11 open:
//
//	batch    7        8        9        10       11
//	      ───────┼────────┼────────┼────────┼──────▶
//	           final           ▲         snapshot  head, mirror
//	                      cursor, probe
//
// The head is the only state that runs whole batches, and does nothing else. The mirror
// takes its journals a block at a time. It serves reads, and surveys each block for the
// root after every wave. Three more are branches of the mirror, which hold how they differ.
// The final state serves proofs. The cursor surveys the blocks that the mirror
// did not. In a dispute the probe goes to whichever wave is in question, and runs it again.
//
// A restart loads the latest snapshot, redoes the few batches after it, and is
// ready; the final state is then rebuilt in the background by undoing. The roots
// of all but the head are compared with the recorded ones as they move.
package replay
