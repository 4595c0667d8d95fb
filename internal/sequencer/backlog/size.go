package backlog

import (
	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/genesis"
)

// Size measures frames in each of the ways that the ledger limits them.
type Size struct {
	Bytes int
	chain.Load
}

// SizeOf returns the size of a sequenced frame.
func SizeOf(data []byte) Size { return Size{len(data), chain.LoadOf(frame.Sequenced, data)} }

// Plus returns the sum of two sizes.
func (s Size) Plus(t Size) Size { return Size{s.Bytes + t.Bytes, s.Load.Plus(t.Load)} }

// Per returns how many times s fills unit, by the measure in which it is fullest.
func (s Size) Per(unit Size) float64 {
	return max(float64(s.Bytes)/float64(unit.Bytes), float64(s.Frames)/float64(unit.Frames),
		float64(s.Signatures)/float64(unit.Signatures), float64(s.Work)/float64(unit.Work))
}

// BlockSize returns the room that chunks are sure of in every block.
func BlockSize(l genesis.Limits) Size {
	return Size{min(l.DataLane.Bytes, l.DataLane.Slots*l.TxBytes), chain.ChunkLimit(l)}
}

// ChunkSize returns where to cut a chunk. A block holds the given number of such
// chunks or more, so it wastes at most one part in that many of its room.
func ChunkSize(l genesis.Limits, perBlock int) Size {
	block := BlockSize(l)
	return Size{min(l.TxBytes, block.Bytes) - chain.ChunkOverhead, chain.Load{
		Frames:     max(1, block.Frames/perBlock),
		Signatures: max(1, block.Signatures/perBlock),
		Work:       max(1, block.Work/uint64(perBlock)),
	}}
}

// Refusals begin at pressureFrom blocks of backlog, so that a block that is
// late by one round causes none, and take in everyone PressureBlocks later.
const (
	pressureFrom   = 2
	PressureBlocks = 2
	// MaxBlocks is the most that is accepted and unposted.
	MaxBlocks = pressureFrom + PressureBlocks
)

// Pressure returns how full a backlog of this size is: 0 where refusals begin,
// less before that, and 1 where everyone is refused.
func (s Size) Pressure(block Size) float64 { return (s.Per(block) - pressureFrom) / PressureBlocks }
