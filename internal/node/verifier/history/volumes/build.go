package volumes

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
)

const (
	// batchChunks are compressed and indexed side by side, on a share of the cores.
	batchChunks, coresPerPacker = 256, 4
	// recordBytes is about what a record takes besides its payload.
	recordBytes = 8
	// fullPlaces end a volume at the next block, which has room for as many records again.
	fullPlaces = 1 << (placeBits - 1)
)

// Write stores a span's records as a volume, which no catalog has yet. If they are too many, it holds
// only the first blocks. Any number of goroutines may call it.
func (l *Library) Write(ctx context.Context, span segmentlog.Span, records segmentlog.Records) (Ref, error) {
	p := &packer{writer: l.newWriter(ctx, span, 0), sorter: sorter{library: l}}
	defer p.close()
	defer p.sorter.close()
	var batch [][]segmentlog.Record
	size, at := chunkBytes, span.From
	for r, err := range records {
		if err != nil {
			return Ref{}, err
		}
		if size >= chunkBytes || len(r.Payload) >= chunkBytes {
			if len(batch) == batchChunks {
				if err := p.pack(batch); err != nil {
					return Ref{}, err
				}
				batch = nil
			}
			batch, size = append(batch, nil), 0
		}
		kept := *r
		kept.Payload = slices.Clone(r.Payload)
		batch[len(batch)-1], size = append(batch[len(batch)-1], kept), size+recordBytes+len(r.Payload)
		if r.Kind == segmentlog.BlockEnd {
			at = segmentlog.Position{Height: at.Height + 1, Transactions: r.First}
			if p.places >= fullPlaces {
				p.ref.To = at
				break
			}
		}
	}
	if at != p.ref.To {
		return Ref{}, fmt.Errorf("a volume should end at %+v, and its records lead to %+v", p.ref.To, at)
	}
	if err := p.pack(batch); err != nil {
		return Ref{}, err
	}
	if err := p.sorter.finish(p.addEntry); err != nil {
		return Ref{}, err
	}
	return p.finish()
}

type packer struct {
	*writer
	sorter sorter
	places uint64 // taken so far
}

func (p *packer) pack(batch [][]segmentlog.Record) error {
	links := make([]keys, len(batch))
	for i, chunk := range batch {
		links[i] = chunkKeys(chunk, p.places)
		p.places += uint64(len(chunk))
	}
	if p.places > placeMask {
		return fmt.Errorf("block %d has too many records for a volume", batch[0][0].Height)
	}
	encoded, entries, failures := make([][]byte, len(batch)), make([][]uint64, len(batch)), make([]error, len(batch))
	parallel.ForOn(max(1, parallel.Cores()/coresPerPacker), len(batch), func(i int) {
		dense := make([]int, len(batch[i]))
		for j := 0; j < len(batch[i]) && failures[i] == nil; j++ {
			entries[i], failures[i] = p.library.appendEntries(entries[i], &batch[i][j], links[i].first+uint64(j))
			if shrink := p.library.Shrink; shrink != nil {
				batch[i][j], dense[j] = shrink(batch[i][j])
			}
		}
		encoded[i] = EncodeChunk(batch[i], dense...)
	})
	for i := range batch {
		p.chunks.add(p.writer, 0, link{links[i], p.put(encoded[i])})
		if err := errors.Join(failures[i], p.err, p.sorter.add(p.ctx, entries[i])); err != nil {
			return err
		}
	}
	return p.library.giveWay(p.ctx)
}

func (l *Library) appendEntries(dst []uint64, r *segmentlog.Record, place uint64) ([]uint64, error) {
	const bytesPerTerm = 8
	terms, err := l.Indexer(make([]segmentlog.Term, 0, len(r.Payload)/bytesPerTerm), r)
	dst = slices.Grow(dst, len(terms))
	for _, term := range terms {
		dst = append(dst, entryOf(term, place))
	}
	return dst, err
}

// writeDirectory gives the same files each time, so it also mends them.
func (l *Library) writeDirectory(ctx context.Context, children []Ref) (Ref, error) {
	w := l.newWriter(ctx, spansOf(children)[0], children[0].Level+1)
	defer w.close()
	w.footer.children = children
	if err := l.mergeTables(ctx, children, w.addEntry); err != nil {
		return Ref{}, err
	}
	return w.finish()
}

// mergeTables passes take the entries of a directory of children, in order and with repeats. An empty child has none.
func (l *Library) mergeTables(ctx context.Context, children []Ref, take func(uint64) error) error {
	var runs []batches
	for place, child := range children {
		if child.IsEmpty() {
			continue
		}
		n, err := l.open(ctx, child)
		if err != nil {
			return err
		}
		runs = append(runs, func(yield func([]uint64, error) bool) {
			var entries []uint64
			for leaf, err := range n.leaves(ctx, wholeTree) {
				for _, entry := range leaf {
					if entry = entry&^placeMask | uint64(place); len(entries) == 0 || entries[len(entries)-1] != entry {
						entries = append(entries, entry)
					}
				}
				if err != nil || len(entries) >= 8*leafEntries {
					if !yield(entries, err) {
						return
					}
					entries = entries[:0]
				}
			}
			yield(entries, nil)
		})
	}
	return merge(runs, take)
}
