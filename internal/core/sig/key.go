package sig

import (
	"slices"
	"sync"

	"github.com/tidewell/quayside/internal/core/vector"
)

// Key is a public key, with room for a hint that makes it about ten times quicker to decode.
// It fills a cache line. No verdict depends on the hint.
type Key struct {
	Public [32]byte
	hint   vector.Hint
}

var hintFinders = sync.Pool{New: func() any { return vector.Best.NewCurve() }}

// Expand works out the hints of some keys, which costs what decoding each once does.
func Expand(keys []Key) {
	if vector.Best == nil {
		return // the library takes none
	}
	finder := hintFinders.Get().(*vector.Curve)
	defer hintFinders.Put(finder)
	var (
		encodings [128][32]byte
		hints     [len(encodings)]vector.Hint
	)
	for some := range slices.Chunk(keys, len(encodings)) {
		for i := range some {
			encodings[i] = some[i].Public
		}
		finder.FindHints(hints[:], encodings[:len(some)])
		for i := range some {
			some[i].hint = hints[i]
		}
	}
}

// AddPartBy is [Checker.AddPart] for a key that may have been expanded.
func (c *Checker) AddPartBy(key *Key, r *[32]byte, message ...[]byte) {
	c.hints = append(c.hints, make([]vector.Hint, len(c.signatures)-len(c.hints))...)
	c.hints = append(c.hints, key.hint)
	c.AddPart(&key.Public, r, message...)
}
