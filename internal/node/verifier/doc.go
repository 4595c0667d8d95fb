// Package verifier is the node that checks the rollup from the ledger alone.
//
// It replays every frame, computes every batch's root, and gives each root on
// the ledger a verdict. With a key it also backs the true roots, duels whoever
// disagrees and sends payouts. It serves the public reads.
//
// A block passes through four stages, each a goroutine with a bounded queue before it:
//
//	ledger ─▶ follow ────▶ replay ────▶ record ────▶ save
//	           │ chain      │ engine     │ history    checkpoints
//	           │ chronicle  │            │
//	           ▼            ▼            ▼
//	        ledgerView     head      history.View     ◀── reads
//	           │            │
//	       challenger     payer                       ──▶ ledger
//
// The order is the order of urgency. A move in a duel needs only the game's
// state and a batch that was replayed long before, so it is worked out from
// the first stage, and waits for none of the others. When a move is late, replay
// and reads wait for it. Replay waits for history only while nothing is at
// risk. Each stage publishes a value that never changes, and reads take the
// latest, so no reader can hold a stage up for longer than it takes to copy an answer.
//
// A fifth goroutine refills gaps in history, when none of these needs the cores.
// If the state itself is damaged, or too old for a ledger that prunes, the whole
// node is replaced by a new one in the same process, which starts from a final state.
//
// Nothing that the node has sent is on its disk. After a restart it replays
// from the last checkpoint, and the game's state tells it what is due.
package verifier
