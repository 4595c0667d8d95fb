// Package ledger is a validator of the base ledger: package chain's state machine
// under CometBFT's consensus, with a disk and a client port.
//
// It uses CometBFT's consensus and its authenticated links, and none of its
// node: there is no RPC port, mempool, indexer or database. A block's way is:
//
//	Submit ─▶ chain.Pool ─▶ proposal ─▶ votes ─▶ one file ─▶ readers' long polls
//	                                                 └─▶ chain.State ─▶ checkpoint, now and then
//
// The block files are the truth. A start reads the last checkpoint, replays the
// files after it, and derives the rest. It then asks the other validators how far
// they are (rollcall.go), fetches what it has missed (catchup.go), and signs only
// when it cannot be contradicting a past that its disk has forgotten (guard.go).
//
// Anything that goes wrong with the disk ends [Run] with an error that says so.
package ledger
