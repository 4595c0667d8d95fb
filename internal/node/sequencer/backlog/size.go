package backlog

import (
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
)

// Size measures frames in each of the ways that the ledger limits them.
type Size struct {
	Bytes int
	ledger.Load
}

// SizeOf returns the size of a sequenced frame.
func SizeOf(data []byte) Size { return Size{len(data), ledger.LoadOf(frame.Sequenced, data)} }

// Plus returns the sum of two sizes.
func (s Size) Plus(t Size) Size { return Size{s.Bytes + t.Bytes, s.Load.Plus(t.Load)} }

// Minus returns what is left of s without a part of it.
func (s Size) Minus(t Size) Size {
	return Size{s.Bytes - t.Bytes, ledger.Load{Frames: s.Frames - t.Frames, Signatures: s.Signatures - t.Signatures, Work: s.Work - t.Work}}
}

// Per returns how many times s fills unit, by the measure in which it is fullest.
func (s Size) Per(unit Size) float64 {
	return max(float64(s.Bytes)/float64(unit.Bytes), float64(s.Frames)/float64(unit.Frames),
		float64(s.Signatures)/float64(unit.Signatures), float64(s.Work)/float64(unit.Work))
}

// BlockSize returns the room that chunks are sure of in every block, braked or not.
func BlockSize(l genesis.Limits) Size {
	return Size{min(l.AtFloor().Bytes, l.DataLane.Bytes, l.DataLane.Slots*l.LargestChunk()), ledger.ChunkLimit(l)}
}

func (s Size) times(n int) Size {
	return Size{s.Bytes * n, ledger.Load{Frames: s.Frames * n, Signatures: s.Signatures * n, Work: s.Work * uint64(n)}}
}

// least returns the smaller of two sizes in each measure.
func (s Size) least(t Size) Size {
	return Size{min(s.Bytes, t.Bytes),
		ledger.Load{Frames: min(s.Frames, t.Frames), Signatures: min(s.Signatures, t.Signatures), Work: min(s.Work, t.Work)}}
}

// Room is what the ledger's caps mean to a sequencer. It can change with any block.
type Room struct {
	Block Size // that chunks are sure of in the next block
	Sure  Size // that every block takes of a backlog, braked or not
	Slots int  // likewise
	// Chunk is the size of a full chunk. A full block wastes less than that much of its room.
	Chunk Size
	Cuts  int // that the slots allow in one block time
}

// Each chunk costs every validator two syncs and several signatures, however little it holds. So a small
// block is not cut into chunks of less than a full frame, though it always has minParts, to pack well.
const minParts = 8

// RoomOf returns the room in a block that may place caps, in chunks of that many bytes in all.
func RoomOf(l genesis.Limits, caps ledger.Load, bytes int) Room {
	inbox, sure := ledger.InboxShare(l), BlockSize(l)
	block := Size{min(bytes, l.DataLane.Bytes, l.DataLane.Slots*l.LargestChunk()),
		ledger.Load{Frames: caps.Frames - inbox.Frames, Signatures: caps.Signatures - inbox.Signatures, Work: caps.Work - inbox.Work}}
	// Two thirds of the slots leave room for a block that is late, and for markers.
	cuts := max(1, l.DataLane.Slots*2/3)
	parts := min(cuts, max(minParts, block.Signatures/frame.MaxSignatures))
	// A chunk cannot be cut again, so it must fit a block at the floor, even one that a decree has halved.
	chunk := block.Part(parts).least(sure.Part(2))
	chunk.Bytes = min(l.LargestChunk(), sure.Bytes) - ledger.ChunkOverhead
	return Room{Block: block, Sure: sure.Minus(chunk.least(sure.Part(2))), Slots: l.DataLane.Slots, Chunk: chunk, Cuts: cuts}
}

// Part returns one of n equal parts, and at least one of each measure.
func (s Size) Part(n int) Size {
	return Size{max(1, s.Bytes/n), ledger.Load{Frames: max(1, s.Frames/n), Signatures: max(1, s.Signatures/n), Work: max(1, s.Work/uint64(n))}}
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
