package segmentlog

import (
	"cmp"
	"math"
	"slices"
)

// Span is the blocks between two positions.
type Span struct{ From, To Position }

// IsEmpty reports whether the span has no block.
func (s Span) IsEmpty() bool { return s.From.Height >= s.To.Height }

// Has reports whether the span has a block.
func (s Span) Has(height uint64) bool { return s.From.Height < height && height <= s.To.Height }

// Within returns the blocks that s shares with another span, which may be none.
func (s Span) Within(other Span) Span {
	if other.From.Height >= s.From.Height {
		s.From = other.From
	}
	if other.To.Height <= s.To.Height {
		s.To = other.To
	}
	return s
}

// Spans is a set of blocks. Its spans are in order, and none touches the next. No method changes one.
type Spans []Span

// With returns the set and more blocks.
func (set Spans) With(more ...Span) (joined Spans) {
	all := slices.DeleteFunc(slices.Concat(set, more), Span.IsEmpty)
	slices.SortFunc(all, func(a, b Span) int { return cmp.Compare(a.From.Height, b.From.Height) })
	for _, s := range all {
		if last := len(joined) - 1; last < 0 || joined[last].To.Height < s.From.Height {
			joined = append(joined, s)
		} else if joined[last].To.Height < s.To.Height {
			joined[last].To = s.To
		}
	}
	return joined
}

// Within returns the set's blocks in a span.
func (set Spans) Within(span Span) (shared Spans) {
	for _, s := range set {
		if s = s.Within(span); !s.IsEmpty() {
			shared = append(shared, s)
		}
	}
	return shared
}

// Without returns the set's blocks that another lacks.
func (set Spans) Without(other Spans) (rest Spans) {
	for _, s := range set {
		for _, hole := range other.Within(s) {
			rest = append(rest, Span{s.From, hole.From})
			s.From = hole.To
		}
		rest = append(rest, s)
	}
	return slices.DeleteFunc(rest, Span.IsEmpty)
}

// Has reports whether the set has a block.
func (set Spans) Has(height uint64) bool {
	return slices.ContainsFunc(set, func(s Span) bool { return s.Has(height) })
}

// Covers reports whether the set has every block of a span.
func (set Spans) Covers(span Span) bool { return len(Spans{span}.Without(set)) == 0 }

// Bounds narrow a read to some of the log's records.
type Bounds struct {
	After, Through uint64 // heights
	// A record is within bounds if its Next is at least Reaching, and its First is under Before.
	Reaching, Before uint64
}

// Everything has every record within it.
var Everything = Bounds{Through: math.MaxUint64, Before: math.MaxUint64}

// Holds reports whether a record is within the bounds.
func (b Bounds) Holds(r *Record) bool {
	return b.After < r.Height && r.Height <= b.Through && r.Next() >= b.Reaching && r.First < b.Before
}

// Meets reports whether a span may have a record within the bounds.
func (b Bounds) Meets(s Span) bool {
	return max(b.After, s.From.Height) < min(b.Through, s.To.Height) && s.To.Transactions >= b.Reaching && s.From.Transactions < b.Before
}

// Within narrows the bounds to a span.
func (b Bounds) Within(s Span) Bounds {
	b.After, b.Through = max(b.After, s.From.Height), min(b.Through, s.To.Height)
	return b
}

// Query is a search for the records that have a term from Low to High.
type Query struct {
	Bounds
	Low, High Term
	Newest    bool // first
}
