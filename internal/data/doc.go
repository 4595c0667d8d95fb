// Package data gets a chunk's bytes to every validator's disk once, outside consensus,
// so that a block need only name them.
//
// Take chunk 8, on a chain with three sequencers and seven validators:
//
//  1. Each sequencer has it from Raft. Its [Feeder] uploads it to the two or three validators
//     that are its share.
//  2. A validator's [Store] checks the bytes, syncs them to a file, and signs a receipt.
//  3. Validators pass receipts to each other. One that hears of a chunk that it lacks is soon
//     offered it by another sequencer, or else fetches it from the peer that gave the receipt.
//  4. The next proposer has five receipts or more, and names the chunk in its block.
//  5. Each validator makes sure that it has the bytes, and only then saves the block.
//
// A receipt is a promise, so a store keeps the bytes for as long as a block could hold it,
// through restarts and whatever else arrives. docs/contributors/data.md has the argument in full.
package data
