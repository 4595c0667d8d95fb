// Package replay turns posted frames into states and roots, and keeps what a
// dispute over them may need.
//
// An [Engine] checks a block's signatures on all cores and then runs its frames
// on one, while the next block's signatures are checked. Its caller does this:
//
//	Prepare, Apply   each ledger block   the head state moves; its changes are journalled
//	Seal             each batch          the root
//	Checkpoint       each batch, later   a restart will resume from here
//	Finalize         when the ledger has decided
//
// The journal holds old XOR new for each write, so the same bytes move a state
// forward or backward. With batch 7 final, 8 to 10 undecided and 11 open:
//
//	batch    7        8        9        10       11
//	      ───────┼────────┼────────┼────────┼──────▶
//	           final           ▲         snapshot  head
//	                         cursor
//
// The head is the only state that runs whole batches, and the only one that holds
// every cell. Three more are branches of it, which hold how they differ. The mirror
// stays at the last whole block, and serves reads. The final state follows the
// journal, and serves proofs. The cursor surveys each new batch while replay is idle,
// for the root after every frame. In a dispute the probe, a whole copy that is laid
// out for hashing, goes to whichever frame needs a witness.
//
// A restart loads the latest snapshot, redoes the few batches after it, and is
// ready; the final state is then rebuilt in the background by undoing. The roots
// of all but the mirror are compared with the recorded ones as they move.
package replay
