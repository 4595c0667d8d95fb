// Package defender stakes on a replica's roots. It plays the dispute game, brakes a
// ledger that the replica cannot keep up with, and sends payouts.
//
// Nothing that it has sent is on its disk. After a restart the replica replays
// from its last checkpoint, and the game's state says what is due.
package defender
