package volumes

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/sys/archive"
)

const (
	// cachedPieces take about 8 MiB when decoded, and hold what one statement needs of every table in a catalog.
	cachedPieces = 1024
	// largestCached keeps the story of a great dispute out of the cache.
	largestCached = 16 << 10
)

// Peer is another node whose archive may have the same files. What it gives is checked.
type Peer interface {
	ReadFile(ctx context.Context, f archive.File, offset, size int64) ([]byte, error)
}

// fetch returns pieces that follow one another in a file of ref's. What the archive has lost, it asks of the peers.
func (l *Library) fetch(ctx context.Context, ref Ref, file archive.File, pieces ...piece) ([][]byte, error) {
	first, last := pieces[0], pieces[len(pieces)-1]
	size := last.offset + last.size - first.offset
	if size > maxPieceBytes || first.offset+size > file.Size || !l.owns(file) {
		return nil, fmt.Errorf("%w: it points outside %s", ErrMalformed, file.Key())
	}
	var data []byte
	var err error
	if len(pieces) > 1 {
		data, err = l.ReadFile(ctx, file, first.offset, size)
	} else if data, err = l.Archive.ReadPiece(ctx, file, first.offset, size, first.sum); err == nil {
		return [][]byte{data}, nil
	}
	if err == nil {
		return split(data, pieces)
	} else if !archive.Lost(err) {
		return nil, err
	}
	l.suspect(ref, file)
	parts, refusal := Ask(ctx, &l.rota, l.Peers, func(ctx context.Context, peer Peer) ([][]byte, error) {
		data, err := peer.ReadFile(ctx, file, first.offset, size)
		if err != nil {
			return nil, err
		}
		return split(data, pieces)
	})
	if refusal == nil {
		return parts, nil
	}
	return nil, err
}

func split(data []byte, pieces []piece) (parts [][]byte, _ error) {
	for _, p := range pieces {
		if int64(len(data)) < p.size || sha256.Sum256(data[:p.size]) != p.sum {
			return nil, fmt.Errorf("%w: the piece at byte %d does not have its hash", ErrMalformed, p.offset)
		}
		parts, data = append(parts, data[:p.size]), data[p.size:]
	}
	return parts, nil
}

// load returns a decoded piece, which the caller may not change. Those who want one at the same time share one read.
func load[T any](ctx context.Context, l *Library, ref Ref, file archive.File, p piece, decode func([]byte) (T, error)) (none T, _ error) {
	for ctx.Err() == nil {
		value, cached := l.cache.Get(p.sum)
		if !cached {
			var err error
			value, err, _ = l.loading.Do(string(p.sum[:]), func() (any, error) {
				data, err := l.fetch(ctx, ref, file, p)
				if ctx.Err() != nil {
					return nil, errLeft
				} else if err != nil {
					return nil, err
				}
				value, err := decode(data[0])
				if err == nil && p.size <= largestCached {
					l.cache.Add(p.sum, value)
				}
				return value, err
			})
			if errors.Is(err, errLeft) {
				continue
			} else if err != nil {
				return none, err
			}
		}
		if decoded, ok := value.(T); ok {
			return decoded, nil
		}
		return none, fmt.Errorf("%w: one piece has two meanings", ErrMalformed)
	}
	return none, ctx.Err()
}

var errLeft = errors.New("the reader that was fetching the piece has left")

// node is a volume or a directory that has been opened. It holds no file.
type node struct {
	Ref
	footer
	library *Library
}

func (l *Library) open(ctx context.Context, ref Ref) (*node, error) {
	last := ref.footerPiece()
	f, err := load(ctx, l, ref, ref.File, last, decodeFooter)
	if archive.Lost(err) && ref.Level > 0 {
		last.offset = 0
		f, err = load(ctx, l, ref, spareOf(ref), last, decodeFooter)
	}
	if err != nil {
		return nil, err
	}
	n := &node{ref, *f, l}
	n.files = append(slices.Clip(f.files), ref.File)
	if ref.Level > 0 && !f.covers(ref.Span) || slices.ContainsFunc(f.children, func(c Ref) bool { return c.Level != ref.Level-1 }) {
		return nil, fmt.Errorf("%w: %s has the wrong children", ErrMalformed, ref.File.Key())
	}
	return n, nil
}

// covers relies on a footer's children following one another.
func (f *footer) covers(span segmentlog.Span) bool {
	last := len(f.children) - 1
	return span.IsEmpty() || last >= 0 && f.children[0].From.Height <= span.From.Height && span.To.Height <= f.children[last].To.Height
}

// spareOf names the second copy of a directory's footer, on which weeks of history can depend.
func spareOf(ref Ref) archive.File {
	return archive.File{Name: ref.File.Name + "-footer", Size: ref.FooterBytes, Hash: ref.SpareHash}
}

// fileOf returns no file for a number that the footer lacks, which fetch refuses.
func (n *node) fileOf(p piece) archive.File {
	if p.file >= len(n.files) {
		return archive.File{}
	}
	return n.files[p.file]
}

// reach is the part of a tree from the first link that is not before it, through the first that ends it.
type reach struct{ before, ends func(keys) bool }

func never(keys) bool { return false }

var wholeTree = reach{never, never}

// walk yields the lowest links within a reach, in runs whose pieces follow one another. The first runs are short.
func (n *node) walk(ctx context.Context, t tree, r reach) iter.Seq2[[]link, error] {
	return func(yield func([]link, error) bool) {
		most := 1
		var visit func(links []link, depth int) bool
		visit = func(links []link, depth int) bool {
			for len(links) > 0 && r.before(links[0].keys) {
				links = links[1:]
			}
			for depth == 0 && len(links) > 0 {
				run := links[:runLength(links, most, r)]
				links, most = links[len(run):], min(4*most, branchLinks)
				if !yield(run, nil) || r.ends(run[len(run)-1].keys) {
					return false
				}
			}
			for _, above := range links {
				branch, err := load(ctx, n.library, n.Ref, n.fileOf(above.piece), above.piece, decodeBranch)
				if err == nil && branch[len(branch)-1].keys != above.keys {
					err = n.errKeys()
				}
				if err != nil {
					yield(nil, err)
				}
				if err != nil || !visit(branch, depth-1) {
					return false
				}
			}
			return true
		}
		visit(t.root, t.depth)
	}
}

func runLength(links []link, most int, r reach) int {
	const runBytes = 1 << 20
	count := 1
	for ; count < min(len(links), most); count++ {
		last, next := links[count-1], links[count]
		if r.ends(last.keys) || next.file != last.file || next.offset != last.offset+last.size || next.offset+next.size > links[0].offset+runBytes {
			break
		}
	}
	return count
}

func (n *node) errKeys() error {
	return fmt.Errorf("%w: a piece of %s lacks the keys that lead to it", ErrMalformed, n.File.Key())
}

// seek returns the first lowest link that is not before something, or false if all are.
func (n *node) seek(ctx context.Context, t tree, before func(keys) bool) (link, bool, error) {
	for run, err := range n.walk(ctx, t, reach{before, never}) {
		if err != nil {
			return link{}, false, err
		}
		return run[0], true, nil
	}
	return link{}, false, nil
}

// loadRun decodes the pieces of a run. Only a lone one is worth caching.
func loadRun[T any](ctx context.Context, n *node, run []link, decode func([]byte) (T, error)) ([]T, error) {
	file := n.fileOf(run[0].piece)
	if len(run) == 1 {
		value, err := load(ctx, n.library, n.Ref, file, run[0].piece, decode)
		return []T{value}, err
	}
	pieces, values := make([]piece, len(run)), make([]T, len(run))
	for i, l := range run {
		pieces[i] = l.piece
	}
	parts, err := n.library.fetch(ctx, n.Ref, file, pieces...)
	for i := 0; i < len(run) && err == nil; i++ {
		values[i], err = decode(parts[i])
	}
	return values, err
}
