package volumes

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
)

// Checked notes that the node has found some blocks' records to be its own. A false index could still hide
// them, so it first checks that of each volume and directory that ends among them, and gives [ErrMalformed] if one is false.
func (l *Library) Checked(ctx context.Context, blocks segmentlog.Spans) error {
	err := l.each(ctx, l.state.Load().Refs, blocks, func(n *node, err error) error {
		if err != nil || !blocks.Has(n.To.Height) {
			return err
		}
		return n.audit(ctx)
	})
	if err != nil {
		return err
	}
	return l.change(func(s *state) { s.Unchecked = s.Unchecked.Without(blocks) })
}

// tally is a digest of a set of entries in any order, provided that repeats come together. Nobody else knows its seed.
type tally struct {
	seed      maphash.Seed
	sum, last uint64
	begun     bool
}

func (t *tally) add(entry uint64) error {
	if !t.begun || entry != t.last {
		t.sum += maphash.Comparable(t.seed, entry)
	}
	t.last, t.begun = entry, true
	return nil
}

func (n *node) audit(ctx context.Context) (err error) {
	stored := tally{seed: maphash.MakeSeed()}
	due := stored
	used := make([]Ref, len(n.children)) // a child that has been replaced may be gone, and no read goes to it
	for i, child := range n.children {
		used[i] = child.within(n.Span)
	}
	if n.Level > 0 {
		err = n.library.mergeTables(ctx, used, due.add)
	} else {
		err = n.tallyRecords(ctx, &due)
	}
	if err != nil {
		return err
	}
	for leaf, err := range n.leaves(ctx, wholeTree) {
		if err != nil {
			return err
		} else if stored.begun && leaf[0] <= stored.last {
			return n.errKeys()
		}
		for _, entry := range leaf {
			if place := entry & placeMask; place >= uint64(len(used)) || !used[place].IsEmpty() {
				_ = stored.add(entry) // it cannot fail
			}
		}
	}
	if stored.sum != due.sum {
		return fmt.Errorf("%w: the index of %s is not that of its records", ErrMalformed, n.File.Key())
	}
	return nil
}

// tallyRecords also checks what else a read relies on: their order, their places, and the positions in the volume's ref.
func (n *node) tallyRecords(ctx context.Context, due *tally) error {
	var place uint64
	var entries []uint64
	last := new(segmentlog.Record)
	for run, err := range n.walk(ctx, n.chunks, wholeTree) {
		var records []*segmentlog.Record
		if err == nil {
			records, err = n.records(ctx, run, func(uint64, *segmentlog.Record) bool { return true })
		}
		if err := cmp.Or(err, n.library.giveWay(ctx)); err != nil {
			return err
		}
		for _, r := range records {
			if place > run[0].last {
				run = run[1:]
			}
			misplaced := r == records[0] && place != run[0].first || len(run) > 1 && run[1].first != run[0].last+1
			outside := n.Has(r.Height) && (r.First < n.From.Transactions || r.Next() > n.To.Transactions)
			if misplaced || outside || r.Height < last.Height || r.Next() < last.Next() {
				return n.errKeys()
			}
			if entries, err = n.library.appendEntries(entries[:0], r, place); err != nil {
				return fmt.Errorf("%w: %s", ErrMalformed, err.Error())
			}
			slices.Sort(entries)
			for _, entry := range entries {
				_ = due.add(entry) // it cannot fail
			}
			last, place = r, place+1
		}
	}
	return nil
}
