// Package reads serves a replica to the public.
//
// The [Historian] records each replayed block, and refills gaps when nothing else needs the cores.
// Replay waits for it only while nothing is at risk. The [Service] answers from that history and from the replica's state.
package reads
