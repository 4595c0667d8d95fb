// Package replay turns posted frames into states and roots, and keeps what a
// dispute over them may need.
//
// An [Executor] checks a block's signatures on all cores and then runs its
// frames on one. The next block's signatures can be checked meanwhile. An
// [Engine] adds hashing and a directory:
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
// The head is the only state that runs whole batches. The final state follows
// the journal and serves proofs. The cursor exists only during a dispute: it is
// a clone of the final state, moved to whichever frame is asked for. A restart
// loads the latest snapshot, redoes the few batches after it, and is ready; the
// final state is then rebuilt in the background by undoing. Whenever a state
// stops at the end of a batch, its root is compared with the recorded one.
package replay
