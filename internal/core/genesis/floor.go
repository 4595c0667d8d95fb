package genesis

import (
	"cmp"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/frame"
)

// Floor is what a block may hold while the ledger is braked. A verifier of the stated
// size gains on a ledger at the floor whatever is posted, so safety rests on it and
// not on the caps. A chain with no floor has no brake, and its caps must be that safe.
type Floor struct {
	// Frames, if it is 0, is the cap's. A forged frame is checked alone, so fewer and larger ones cost less.
	Frames     int    `json:"frames,omitempty"`
	Signatures int    `json:"signatures"`
	Work       uint64 `json:"work"`
	Bytes      int    `json:"bytes"` // of the block's chunks
}

// HasFloor reports whether the chain can be braked.
func (l Limits) HasFloor() bool { return l.Floor != Floor{} }

// AtCaps returns what a block may hold while the ledger is not braked.
func (l Limits) AtCaps() Floor {
	return Floor{l.BlockFrames, l.BlockSignatures, l.BlockWork, l.BlockBytes}
}

// AtFloor returns what it may hold while it is. No part is above its cap.
func (l Limits) AtFloor() Floor {
	if !l.HasFloor() {
		return l.AtCaps()
	}
	frames := min(cmp.Or(l.Floor.Frames, l.BlockFrames), l.BlockFrames)
	return Floor{frames, min(l.Floor.Signatures, l.BlockSignatures), min(l.Floor.Work, l.BlockWork), min(l.Floor.Bytes, l.BlockBytes)}
}

func (l Limits) checkFloor(p *problems) {
	f := l.AtFloor()
	// A block places up to twice the intake. That may take half of the floor at most, and the other half holds any frame.
	p.need(l.InboxItems >= 1 && l.InboxItems <= min(f.Frames, f.Signatures)/4,
		"inbox_items is %d, and must be from 1 to a quarter of block_frames, of block_signatures and of their floors", l.InboxItems)
	p.need(l.InboxWork >= frame.TxWork && l.InboxWork <= f.Work/4,
		"inbox_work is %d, and must be from %d to a quarter of block_work and of its floor", l.InboxWork, frame.TxWork)
	p.need(f.Signatures/2 >= frame.MaxSignatures && f.Work/2 >= frame.MaxFrameWork,
		"block_signatures and block_work, and their floors, must be at least %d and %d", 2*frame.MaxSignatures, 2*frame.MaxFrameWork)
	if !l.HasFloor() {
		return
	}
	// Twice the chunk leaves room for its receipts.
	p.need(f.Bytes >= min(2*l.LargestChunk(), l.BlockBytes), "floor.bytes is %d, and must hold two chunks of %d", f.Bytes, l.LargestChunk())
	const most = game.MaxOverFloor
	p.need(l.BlockFrames/most <= f.Frames && l.BlockSignatures/most <= f.Signatures &&
		l.BlockWork/most <= f.Work && l.BlockBytes/most <= f.Bytes,
		"block_frames, block_signatures, block_work and block_bytes may each be at most %d times their floor", most)
}

// UseSmallestCaps is for a chain of an earlier release, whose verifiers may be too small for a new chain's.
func (l *Limits) UseSmallestCaps() { l.UseSize(Sizes()[0]) }
