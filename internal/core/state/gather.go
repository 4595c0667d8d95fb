package state

import (
	"slices"
	"sync"

	"github.com/tidewell/quayside/internal/core/vector"
)

// shortBytes is the mean length of sections below which it costs more to reach each in a large pile than to copy it.
const shortBytes = 1 << 10

var gatherBuffers = sync.Pool{New: func() any { return new([]byte) }}

// gathering is the copies that one patch has made. A heavy frame's journal has a few entries for each of hundreds of chunks.
type gathering struct {
	mu      sync.Mutex
	buffers []*[]byte
}

// add replaces each chunk's short sections by one, whose cells do not rise.
func (g *gathering) add(s *Store, piece map[Index]*share) {
	var short []*share
	bytes := 0
	for first, some := range piece {
		if count := len(some.sections); count > 1 && some.bytes < count*shortBytes && s.chunkAt(first).expands() {
			short, bytes = append(short, some), bytes+some.bytes
		}
	}
	buffer := gatherBuffers.Get().(*[]byte)
	out := slices.Grow((*buffer)[:0], bytes+vector.EntryReach) // so that the kernel takes every entry
	for _, some := range short {
		start := len(out)
		for i := range some.sections {
			out = append(out, some.sections[i].entries...)
		}
		clear(some.sections)
		some.sections = append(some.sections[:0], section{entries: out[start:]})
	}
	*buffer = out
	g.mu.Lock()
	defer g.mu.Unlock()
	g.buffers = append(g.buffers, buffer)
}

func (g *gathering) free() {
	for _, buffer := range g.buffers {
		gatherBuffers.Put(buffer)
	}
}
