// Package cast holds the game's opponents. Each is the honest player plus a
// patch: a [Story] changes what it says, and a [Style] changes when it says it.
//
// Like the honest player, a [Gang] only decides. The simulator plays it on a toy
// trace, and package liar plays the same code against a real ledger.
package cast

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// Story is one account of the batches, true or false.
type Story interface {
	player.Trace
	// Claim returns what the story says of a batch, or false if it does not know yet.
	Claim(batch uint64) (game.Entry, bool)
}

// Truth is the Story of an honest replay.
type Truth struct {
	player.Trace
	Roots player.Roots
}

// Claim implements Story.
func (t Truth) Claim(batch uint64) (game.Entry, bool) {
	parent, knowsParent := t.Roots(batch - 1)
	root, knowsRoot := t.Roots(batch)
	return game.Entry{Batch: batch, Parent: parent, Root: root}, knowsParent && knowsRoot
}

// Divergence is the truth up to a position in each batch, and noise after it.
// Two with the same Salt and At tell the same lie.
type Divergence struct {
	Story
	Steps uint64 // in a trace
	At    uint64 // the step whose result is the first false hash
	Salt  uint64
	// Orphans, unless it is 0, is the first batch whose parent is false too:
	// from there on the story builds on its own roots.
	Orphans uint64
}

func (d Divergence) orphan(batch uint64) bool { return d.Orphans != 0 && batch >= d.Orphans }

func (d Divergence) noise(batch, position uint64) merkle.Hash {
	var b [32]byte
	for i, word := range [...]uint64{d.Salt, d.At, batch, position} {
		binary.LittleEndian.PutUint64(b[8*i:], word)
	}
	return sha256.Sum256(b[:])
}

// Claim implements Story.
func (d Divergence) Claim(batch uint64) (game.Entry, bool) {
	entry, ok := d.Story.Claim(batch)
	entry.Root = d.noise(batch, d.Steps)
	if d.orphan(batch) {
		entry.Parent = d.noise(batch-1, d.Steps)
	}
	return entry, ok
}

// Hashes implements player.Trace.
func (d Divergence) Hashes(batch uint64, positions []uint64) ([]merkle.Hash, error) {
	var hashes []merkle.Hash
	if honest, _ := slices.BinarySearch(positions, d.At+1); honest > 0 && !d.orphan(batch) {
		var err error
		if hashes, err = d.Story.Hashes(batch, positions[:honest]); err != nil {
			return nil, err
		}
	}
	hashes = slices.Grow(slices.Clip(hashes), len(positions)-len(hashes))
	for _, position := range positions[len(hashes):] {
		hashes = append(hashes, d.noise(batch, position))
	}
	return hashes, nil
}

// A turncoat tells the truth about a period's batches before one, and its own story from that one on.
type turncoat struct {
	truth, own player.Trace
	from       uint64
}

func (t turncoat) of(batch uint64) player.Trace {
	if batch < t.from {
		return t.truth
	}
	return t.own
}

func (t turncoat) Hashes(batch uint64, positions []uint64) ([]merkle.Hash, error) {
	return t.of(batch).Hashes(batch, positions)
}

func (t turncoat) Prove(batch, position uint64) ([]byte, error) {
	return t.of(batch).Prove(batch, position)
}
