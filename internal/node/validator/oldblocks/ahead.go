package oldblocks

import (
	"context"
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/archive"
)

// Ahead passes use each block that the archive has after last, which is nil before block 1. It returns where they lie,
// and lists none in the catalog. It ends at the first block that it cannot use: see [Store.Reach] for what may follow.
func (s *Store) Ahead(ctx context.Context, last *signed.Record, use func(ledgerclient.Block) error) (entries []Entry, _ error) {
	next, parent := uint64(1), unknown
	if last != nil {
		next, parent = uint64(last.Block.Height)+1, linkTo(last)
	}
	var listed []Volume
	for from, dir := uint64(0), ""; from != next; {
		var err error
		if from = next; dir != s.dirOf(next) {
			dir = s.dirOf(next)
			if listed, err = s.list(ctx, dir); err != nil {
				return nil, err
			}
		}
		offered, err := s.having(ctx, listed, next)
		if err != nil {
			return nil, err
		}
		for _, v := range offered {
			for ; next <= v.Last; next++ {
				b, err := s.Load(ctx, v, next)
				if archive.Lost(err) {
					break
				} else if err != nil {
					return nil, err
				}
				if !ParentOf(b.Record).admits(parent) {
					break
				}
				if err := use(b); err != nil {
					return nil, err
				}
				parent = linkTo(b.Record)
			}
			if next > from {
				entries = append(entries, Entry{From: from, Through: next - 1, End: parent, Volume: v})
				break
			}
		}
	}
	return entries, nil
}

// Reach returns the highest block that any file of the archive is named for, even one that is damaged or cut short, or 0 if
// there is none near from or after it. Of the blocks after last, it leaves out those that an act is proved to have given up.
func (s *Store) Reach(ctx context.Context, from, last uint64) (reach uint64, _ error) {
	for start := from - min(from, s.dirBlocks); start <= max(last, reach)+2*s.dirBlocks; start += s.dirBlocks {
		files, err := s.Archive.ListAll(ctx, s.dirOf(start))
		if err != nil {
			return 0, err
		}
		for _, f := range slices.Backward(files) {
			v, ok := s.parse(f)
			if !ok || v.Last <= reach {
				continue
			}
			if v.Last > last {
				if gone, err := s.givenUp(ctx, v, max(v.First, last+1)); err != nil && !archive.Lost(err) {
					return 0, err
				} else if gone {
					v.Last = last
				}
			}
			reach = max(reach, v.Last)
		}
	}
	return reach, nil
}

// givenUp reports whether a volume's block is known to be of an era that had ended below that height.
func (s *Store) givenUp(ctx context.Context, v Volume, height uint64) (bool, error) {
	b, err := s.readUnchecked(ctx, v, height, false)
	return err == nil && slices.ContainsFunc(s.Eras().All(), func(e era.Era) bool {
		_, unsigned := signed.ValidatorsOf(s.Genesis, e).Record(b.Encoded, height)
		return unsigned == nil && e.Number < s.Eras().At(height).Number
	}), err
}

// having returns those of the volumes with a block of that height, latest first: of two histories, the later has replaced the other.
func (s *Store) having(ctx context.Context, listed []Volume, height uint64) ([]Volume, error) {
	volumes := slices.DeleteFunc(slices.Clone(listed), func(v Volume) bool { return height < v.First || v.Last < height })
	if !slices.ContainsFunc(volumes, func(v Volume) bool { return v.Tip != volumes[0].Tip }) {
		return volumes, nil
	}
	dates := map[Volume]time.Time{}
	for _, v := range volumes {
		b, err := s.readUnchecked(ctx, v, v.Last, false)
		if archive.Lost(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		if record, err := signed.DecodeRecord(b.Encoded); err == nil {
			dates[v] = record.Block.Time
			if acts, opens := ledger.ActsOf(record.Block.Txs.ToSliceOfBytes()); opens { // that block has the date of the last one kept
				dates[v] = time.UnixMilli(int64(acts[len(acts)-1].Number))
			}
		}
	}
	slices.SortStableFunc(volumes, func(a, b Volume) int { return dates[b].Compare(dates[a]) })
	return volumes, nil
}
