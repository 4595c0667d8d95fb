// Package replica follows the ledger, replays it, and publishes what it finds.
//
// A block passes through four stages, each a goroutine with a bounded queue before it:
//
//	ledger ─▶ follow ────▶ replay ────▶ Recorder ────▶ save
//	           │ chain      │ engine                   checkpoints
//	           │ chronicle  │
//	           ▼            ▼
//	 Player, LedgerView    Head
//
// The order is the order of urgency. A move in a duel needs only the game's
// state and a batch that was replayed long before, so it is worked out from
// the first stage, and waits for none of the others. When a move is late, replay
// waits for it. Each stage publishes a value that never changes, and readers take
// the latest, so none can hold a stage up for longer than it takes to copy an answer.
package replica
