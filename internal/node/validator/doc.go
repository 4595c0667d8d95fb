// Package validator is a validator of the base ledger: package ledger's state machine
// under the consensus of package comet, with a disk and a client port. A block's way is:
//
//	Submit ─▶ ledger.Pool ─┬▶ proposal ─▶ votes ─▶ one file ─▶ readers' long polls
//	chunks ─▶ data.Store ──┘                          └─▶ ledger.State ─▶ checkpoint, now and then
//
// The files of blocks and chunks are the truth. A start reads the last checkpoint, replays the
// files after it, and derives the rest. It then hears from the other validators how far they
// are, and fetches what it has missed (catchup.go).
//
// Blocks that no dispute can need move to an archive (keeper.go), and are served from there.
//
// Anything that goes wrong with the disk ends [Run] with an error that says so. Nothing that goes wrong with the archive does.
package validator
