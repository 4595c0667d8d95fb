package sig

import (
	"slices"
	"sync"

	"github.com/tidewell/quayside/internal/core/vector"
)

// Hint makes a point about ten times quicker to decode. No verdict depends on it, so it may come from anybody.
type Hint = vector.Hint

// Key is a public key, with room for its hint. It fills a cache line.
type Key struct {
	Public [32]byte
	hint   Hint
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
		hints     [len(encodings)]Hint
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
	c.hints = append(c.hints, make([]Hint, len(c.signatures)-len(c.hints))...)
	c.hints = append(c.hints, key.hint)
	c.AddPart(&key.Public, r, message...)
}

// AddHinted is [Checker.AddSingle] with what [Checker.Hints] gave for the signature. That helps only if all are added so.
func (c *Checker) AddHinted(key *Key, hint *Hint, signature *[64]byte, message ...[]byte) {
	c.rHints = append(c.rHints, *hint)
	c.AddPartBy(key, (*[32]byte)(signature[:32]), message...)
	c.endClaim((*[32]byte)(signature[32:]), false)
}

// Hints checks nothing. It does the part of a check that another can take over with no trust, and returns
// the hint of each signature's R. They are good until the next Reset.
func (c *Checker) Hints() []Hint {
	c.hashMessages()
	c.points, c.pointHints = c.points[:0], resize(c.pointHints, len(c.messages))
	for _, message := range c.messages {
		c.points = append(c.points, [32]byte(message))
	}
	c.math.findHints(c.pointHints, c.points)
	return c.pointHints
}
