package oldblocks

import (
	"context"
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/archive"
)

// Ahead passes use each block that the archive has after last, which is nil before block 1. It returns where they lie,
// and lists none in the catalog. If it ends at a volume that fails its checks, unusable says why.
func (s *Store) Ahead(ctx context.Context, last *signed.Record, use func(ledgerclient.Block) error) (entries []Entry, unusable, _ error) {
	next, parent := uint64(1), unknown
	if last != nil {
		next, parent = uint64(last.Block.Height)+1, linkTo(last)
	}
	for from := uint64(0); from != next; {
		from, unusable = next, nil
		offered, err := s.having(ctx, next)
		if err != nil {
			return nil, nil, err
		}
		for _, v := range offered {
			for ; next <= v.Last; next++ {
				b, err := s.Load(ctx, v, next)
				if archive.Lost(err) {
					unusable = err
					break
				} else if err != nil {
					return nil, nil, err
				}
				if !ParentOf(b.Record).admits(parent) {
					break
				}
				if err := use(b); err != nil {
					return nil, nil, err
				}
				parent = linkTo(b.Record)
			}
			if next > from {
				entries = append(entries, Entry{From: from, Through: next - 1, End: parent, Volume: v})
				break
			}
		}
	}
	return entries, unusable, nil
}

// having returns the volumes with a block of that height, latest first: of two histories, the later has replaced the other.
func (s *Store) having(ctx context.Context, height uint64) ([]Volume, error) {
	volumes, err := s.list(ctx, s.dirOf(height))
	volumes = slices.DeleteFunc(volumes, func(v Volume) bool { return height < v.First || v.Last < height })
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
		}
	}
	slices.SortStableFunc(volumes, func(a, b Volume) int { return dates[b].Compare(dates[a]) })
	return volumes, err
}
