// Package verifier is the node that checks the rollup from the ledger alone. It joins up to three parts:
//
//	replica    follows the ledger, replays every frame and computes every root
//	defender   with a key: backs the true roots, plays the game, brakes and sends payouts
//	reads      unless no_reads is set: keeps history, and serves the API and its feeds
//
// The replica knows the others only as a player and a recorder, and they do not know each other.
// A cluster runs them in separate processes, each with a replica, so that no reader can slow a challenger.
//
// If the state is damaged, or too old for a ledger that prunes, all the parts are
// replaced by new ones in the same process, which start from a final state.
package verifier
