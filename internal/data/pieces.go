package data

import (
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tidewell/quayside/internal/core/ledger"
)

// Begun holds the chunks of which only the first pieces have come. The oldest makes way for a new one. It is safe for concurrent use.
type Begun struct {
	mu      sync.Mutex
	uploads *simplelru.LRU[upload, []byte]
}

type upload struct {
	name  string // the sender's secret
	label ledger.Label
}

// NewBegun has room for that many chunks.
func NewBegun(most int) *Begun {
	uploads, _ := simplelru.NewLRU[upload, []byte](most, nil) // it fails only for a size of 0
	return &Begun{uploads: uploads}
}

// Keep holds the start of a chunk until its next piece.
func (b *Begun) Keep(name string, label ledger.Label, start []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.uploads.Add(upload{name, label}, start)
}

// Take removes and returns what has come of a chunk, if anything has.
func (b *Begun) Take(name string, label ledger.Label) []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	start, _ := b.uploads.Peek(upload{name, label})
	b.uploads.Remove(upload{name, label})
	return start
}
