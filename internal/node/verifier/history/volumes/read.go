package volumes

import (
	"context"
	"iter"
	"math/bits"
	"slices"

	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/sys/archive"
)

// searchesAhead is how many tables or records one read asks the archive for at once, and runsAhead how many long runs of pieces.
const searchesAhead, runsAhead = 32, 2

// Scan implements [segmentlog.Archive].
func (l *Library) Scan(ctx context.Context, b segmentlog.Bounds) segmentlog.Records {
	return l.scan(ctx, l.state.Load(), b)
}

// ScanRefs is [Library.Scan] for refs that it has not adopted.
func (l *Library) ScanRefs(ctx context.Context, refs []Ref, b segmentlog.Bounds) segmentlog.Records {
	return l.scan(ctx, &state{Refs: refs, spans: spansOf(refs)}, b)
}

func (l *Library) scan(ctx context.Context, current *state, b segmentlog.Bounds) segmentlog.Records {
	return func(yield func(*segmentlog.Record, error) bool) {
		for ref, err := range l.volumes(ctx, current, b, nil) {
			var n *node
			if err == nil {
				n, err = l.open(ctx, ref)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			for r, err := range n.scan(ctx, b.Within(ref.Span)) {
				if !yield(r, err) || err != nil {
					return
				}
			}
		}
	}
}

// Find implements [segmentlog.Archive].
func (l *Library) Find(ctx context.Context, q segmentlog.Query) segmentlog.Records {
	hits := ahead(ctx, searchesAhead, l.volumes(ctx, l.state.Load(), q.Bounds, &q), func(ctx context.Context, ref Ref) ([]hit, error) {
		n, err := l.open(ctx, ref)
		if err != nil {
			return nil, err
		}
		return n.hits(ctx, q)
	})
	return ahead(ctx, searchesAhead, hits, func(ctx context.Context, h hit) ([]*segmentlog.Record, error) {
		return h.volume.record(ctx, h.place, q.Within(h.volume.Span))
	})
}

// volumes yields those that meet the bounds, in order. With a query, it leaves out those that a directory shows to lack its terms.
func (l *Library) volumes(ctx context.Context, current *state, b segmentlog.Bounds, q *segmentlog.Query) iter.Seq2[Ref, error] {
	most := 1
	if q != nil {
		most = searchesAhead
	}
	if !current.spans.Covers(segmentlog.Span{From: segmentlog.Position{Height: b.After}, To: segmentlog.Position{Height: b.Through}}) {
		return listed[Ref](nil, segmentlog.ErrDropped)
	}
	choose := func(refs []Ref) []Ref {
		refs = slices.DeleteFunc(refs, func(r Ref) bool { return !b.Meets(r.Span) })
		if q != nil && q.Newest {
			slices.Reverse(refs)
		}
		return refs
	}
	refs := listed(choose(slices.Clone(current.Refs)), nil)
	for level := topLevel; level > 0; level-- {
		refs = ahead(ctx, most, refs, func(ctx context.Context, ref Ref) ([]Ref, error) {
			if ref.Level < level {
				return []Ref{ref}, nil
			}
			children, err := l.children(ctx, ref, q)
			return choose(children), err
		})
	}
	return refs
}

// children returns a directory's, or with a query, those that may have its terms.
func (l *Library) children(ctx context.Context, ref Ref, q *segmentlog.Query) (found []Ref, _ error) {
	n, err := l.open(ctx, ref)
	if err != nil {
		return nil, err
	}
	var places []uint64
	if q != nil {
		places, err = n.places(ctx, q.Low, q.High)
	}
	all := q == nil || archive.Lost(err) // their own tables say as much, until this one is mended
	if err != nil && !all {
		return nil, err
	}
	for i, child := range n.children {
		if _, has := slices.BinarySearch(places, uint64(i)); has || all {
			found = append(found, child.within(ref.Span))
		}
	}
	return slices.DeleteFunc(found, Ref.IsEmpty), nil
}

// leaves yields those of the node's table that are within a reach.
func (n *node) leaves(ctx context.Context, r reach) iter.Seq2[[]uint64, error] {
	return func(yield func([]uint64, error) bool) {
		for run, err := range n.walk(ctx, n.table, r) {
			var leaves [][]uint64
			if err == nil {
				leaves, err = loadRun(ctx, n, run, decodeLeaf)
			}
			for i := 0; i < len(run) && err == nil; i++ {
				if leaf := leaves[i]; leaf[len(leaf)-1] != run[i].last {
					err = n.errKeys()
				} else if !yield(leaf, nil) {
					return
				}
			}
			if err != nil {
				yield(nil, err)
				return
			}
		}
	}
}

// places returns those that have a term from low to high, in order and once each.
func (n *node) places(ctx context.Context, low, high segmentlog.Term) (places []uint64, _ error) {
	from, to := entryOf(low, 0), entryOf(high, placeMask)
	var set []uint64
	for leaf, err := range n.leaves(ctx, reach{func(k keys) bool { return k.last < from }, func(k keys) bool { return k.last >= to }}) {
		if err != nil {
			return nil, err
		}
		i, _ := slices.BinarySearch(leaf, from)
		for ; i < len(leaf) && leaf[i] <= to; i++ {
			word := int(leaf[i] & placeMask / 64)
			if word >= len(set) {
				set = append(set, make([]uint64, word+1-len(set))...)
			}
			set[word] |= 1 << (leaf[i] % 64)
		}
	}
	for i, word := range set {
		for ; word != 0; word &= word - 1 {
			places = append(places, uint64(i*64+bits.TrailingZeros64(word)))
		}
	}
	return places, nil
}

// hit is a record that a volume's table has led to.
type hit struct {
	volume *node
	place  uint64
}

func (n *node) hits(ctx context.Context, q segmentlog.Query) ([]hit, error) {
	places, err := n.places(ctx, q.Low, q.High)
	if err == nil && len(places) > searchesAhead { // fewer are cheaper to try than to narrow
		places, err = n.narrow(ctx, places, q.Within(n.Span))
	}
	hits := make([]hit, len(places))
	for i, place := range places {
		hits[i] = hit{n, place}
	}
	if q.Newest {
		slices.Reverse(hits)
	}
	return hits, err
}

// narrow leaves out the places whose chunks are outside the bounds.
func (n *node) narrow(ctx context.Context, places []uint64, b segmentlog.Bounds) ([]uint64, error) {
	first, found, err := n.seek(ctx, n.chunks, func(k keys) bool { return k.precede(b) })
	if !found {
		return nil, err
	}
	last, found, err := n.seek(ctx, n.chunks, func(k keys) bool { return !k.exhaust(b) })
	return slices.DeleteFunc(places, func(place uint64) bool { return place < first.first || found && place > last.last }), err
}

// record returns the one at a place, if it is within bounds.
func (n *node) record(ctx context.Context, place uint64, b segmentlog.Bounds) ([]*segmentlog.Record, error) {
	at, found, err := n.seek(ctx, n.chunks, func(k keys) bool { return k.last < place })
	if err == nil && (!found || place < at.first) {
		err = n.errKeys()
	}
	if err != nil || at.precede(b) {
		return nil, err
	}
	return n.records(ctx, []link{at}, func(p uint64, r *segmentlog.Record) bool { return p == place && b.Holds(r) })
}

// records returns those of a run of chunks that are wanted, by their places and positions.
func (n *node) records(ctx context.Context, run []link, wanted func(uint64, *segmentlog.Record) bool) (records []*segmentlog.Record, _ error) {
	chunks, err := loadRun(ctx, n, run, inflate)
	if err != nil {
		return nil, err
	}
	for i, chunk := range chunks {
		found, err := chunk.visit(run[i].first, wanted, func(r segmentlog.Record) { records = append(records, &r) })
		if err != nil {
			return nil, err
		} else if found != run[i].keys {
			return nil, n.errKeys()
		}
	}
	for i := 0; i < len(records) && n.library.Restore != nil; i++ {
		records[i], err = n.library.Restore(records[i])
		if err != nil {
			return nil, err
		}
	}
	return records, nil
}

func (n *node) scan(ctx context.Context, b segmentlog.Bounds) segmentlog.Records {
	runs := n.walk(ctx, n.chunks, reach{func(k keys) bool { return k.precede(b) }, func(k keys) bool { return k.exhaust(b) }})
	return ahead(ctx, runsAhead, runs, func(ctx context.Context, run []link) ([]*segmentlog.Record, error) {
		return n.records(ctx, run, func(_ uint64, r *segmentlog.Record) bool { return b.Holds(r) })
	})
}
