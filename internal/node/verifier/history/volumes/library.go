package volumes

import (
	"bufio"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// fanout is how many children a directory has.
const fanout = 64

var catalogFormat = disk.Format{Name: "catalog", Version: 1}

// ErrForeign means that a file is not one of a library's.
var ErrForeign = errors.New("that is no part of this chain's archived history")

// Config is what a library is made of.
type Config struct {
	Dir     string // on the node's disk, for the catalog and scratch files
	Archive *archive.Archive
	Prefix  string // of its files' names in the archive
	Indexer segmentlog.Indexer
	Peers   []Peer
	// Secret tells the catalogs that this node has left in the archive from anyone else's.
	Secret []byte

	// The rest may be left out.

	// Shrink returns a record in a form that compresses better, at the same position, and how many of its last bytes will not. Restore undoes that.
	Shrink  func(segmentlog.Record) (_ segmentlog.Record, dense int)
	Restore func(*segmentlog.Record) (*segmentlog.Record, error)
	// Changed is called, by one goroutine at a time, whenever [Library.Archived] has changed.
	Changed func()
	// GiveWay is called every few milliseconds of background work, and may hold that up.
	GiveWay func(context.Context) error
	// Room returns an error if the archive may take no more for now.
	Room func(context.Context) error
	// Fanout is for tests, which want directories of few children.
	Fanout int
}

// Library is one node's archived history. It is safe for concurrent use.
type Library struct {
	Config
	cache     *lru.TwoQueueCache[archive.Hash, any] // so that one long read does not push out what all need
	loading   singleflight.Group
	scratches atomic.Uint64
	rota      Rota
	unread    error // why the catalog could not be read, if so

	// Tests lower these.
	fileBytes                int64
	branchLinks, sortEntries int

	changing sync.Mutex
	state    atomic.Pointer[state]

	suspects sync.Map // from each file that a read found lost, to its ref
}

// catalog is what a library keeps on the node's disk.
type catalog struct {
	Refs []Ref // in order
	// Unchecked blocks, archived or not, were computed by another node or by an earlier life of this one.
	Unchecked segmentlog.Spans
	// Uncopied blocks have files that may be only in a peer's archive.
	Uncopied segmentlog.Spans
	// Disowned counts the times that unchecked blocks have proved false.
	Disowned int
}

// state is never changed once it is stored.
type state struct {
	catalog
	spans segmentlog.Spans
	// lost blocks have files that neither the archive nor a peer can give.
	lost segmentlog.Spans
}

// Open reads the node's catalog, and does not touch the archive. With a damaged
// catalog it starts empty, and counts all blocks before a position as unchecked.
func Open(c Config, reached segmentlog.Position) (*Library, error) {
	c.Fanout = cmp.Or(c.Fanout, fanout)
	l := &Library{Config: c, fileBytes: fileBytes, branchLinks: branchLinks, sortEntries: sortEntries}
	l.cache, _ = lru.New2Q[archive.Hash, any](cachedPieces) // it fails only for no size
	var saved catalog
	err := catalogFormat.Read(l.catalogPath(), func(r *bufio.Reader) error { return gob.NewDecoder(r).Decode(&saved) })
	if errors.Is(err, disk.ErrVersion) {
		return nil, err
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		saved, l.unread = catalog{Unchecked: segmentlog.Spans{}.With(segmentlog.Span{To: reached})}, err
	}
	l.state.Store(&state{catalog: saved, spans: spansOf(saved.Refs)})
	return l, nil
}

// DiscardScratch removes what a crash has left. Only the node may call it, before it writes anything.
func (l *Library) DiscardScratch() {
	_ = disk.RemoveAll(l.scratchDir()) // it only takes room
}

func (l *Library) catalogPath() string { return filepath.Join(l.Dir, "catalog") }

func spansOf(refs []Ref) segmentlog.Spans {
	spans := make([]segmentlog.Span, len(refs))
	for i, r := range refs {
		spans[i] = r.Span
	}
	return segmentlog.Spans{}.With(spans...)
}

// change saves and then shows a changed copy of the state. Edit may not write to its slices.
func (l *Library) change(edit func(*state)) error {
	l.changing.Lock()
	defer l.changing.Unlock()
	next := *l.state.Load()
	edit(&next)
	next.spans = spansOf(next.Refs)
	if err := catalogFormat.Write(l.catalogPath(), func(w io.Writer) error { return gob.NewEncoder(w).Encode(next.catalog) }); err != nil {
		return err
	}
	l.state.Store(&next)
	if l.Changed != nil {
		l.Changed()
	}
	return nil
}

// replace puts refs, which may be none, in place of whatever the state has of some blocks.
func (s *state) replace(blocks segmentlog.Spans, refs ...Ref) {
	all := slices.Concat(refs, Within(s.Refs, spansOf(s.Refs).Without(blocks)))
	slices.SortFunc(all, func(a, b Ref) int { return cmp.Compare(a.From.Height, b.From.Height) })
	s.Refs = nil
	for _, r := range all {
		if last := len(s.Refs) - 1; last >= 0 && s.Refs[last].File == r.File && s.Refs[last].To == r.From {
			s.Refs[last].To = r.To
		} else {
			s.Refs = append(s.Refs, r)
		}
	}
	s.Uncopied, s.lost = s.Uncopied.Without(blocks), s.lost.Without(blocks)
}

// Within returns the parts of refs that have some blocks.
func Within(refs []Ref, blocks segmentlog.Spans) (parts []Ref) {
	for _, r := range refs {
		for _, span := range blocks {
			parts = append(parts, r.within(span))
		}
	}
	return slices.DeleteFunc(parts, Ref.IsEmpty)
}

// Archived says what the library has, for its log.
func (l *Library) Archived() segmentlog.Archived {
	s := l.state.Load()
	return segmentlog.Archived{Archive: l, Spans: s.spans, Damaged: s.lost, Unseen: s.Uncopied}
}

// Own returns the refs whose files are all in this node's archive, as far as it knows.
func (l *Library) Own() []Ref {
	s := l.state.Load()
	return Within(s.Refs, s.settled())
}

func (s *state) settled() segmentlog.Spans {
	return s.spans.Without(s.Uncopied).Without(s.lost)
}

// Unchecked returns the blocks that the node has on another's word.
func (l *Library) Unchecked() segmentlog.Spans { return l.state.Load().Unchecked }

// Uncopied returns the blocks that it may be able to read only through a peer.
func (l *Library) Uncopied() segmentlog.Spans { return l.state.Load().Uncopied }

// Distrusts reports whether unchecked blocks have ever proved false. It then takes no more.
func (l *Library) Distrusts() bool { return l.state.Load().Disowned > 0 }

// Add archives the node's own records of a span, or of its first blocks.
func (l *Library) Add(ctx context.Context, span segmentlog.Span, records segmentlog.Records) error {
	disowned := l.state.Load().Disowned
	ref, err := l.Write(ctx, span, records)
	if err != nil {
		return err
	}
	return l.change(func(s *state) {
		if s.Disowned == disowned {
			s.replace(segmentlog.Spans{ref.Span}, ref)
		}
	})
}

// Enter adds volumes that [Library.Write] has returned.
func (l *Library) Enter(refs ...Ref) error {
	return l.change(func(s *state) { s.replace(spansOf(refs), refs...) })
}

// Adopt takes another's word for the blocks of refs that the library lacks.
func (l *Library) Adopt(refs []Ref) error {
	return l.change(func(s *state) { s.adopt(refs, s.spans) })
}

// TakeBack is [Library.Adopt] for an earlier life's refs. They also replace a peer's that have yet to be copied.
func (l *Library) TakeBack(refs []Ref) error {
	return l.change(func(s *state) { s.adopt(refs, s.spans.Without(s.Uncopied)) })
}

func (s *state) adopt(refs []Ref, but segmentlog.Spans) {
	if fresh := spansOf(refs).Without(but); s.Disowned == 0 {
		s.replace(fresh, Within(refs, fresh)...)
		s.Unchecked, s.Uncopied = s.Unchecked.With(fresh...), s.Uncopied.With(fresh...)
	}
}

// Trust notes that the log is about to take some blocks on another's word.
func (l *Library) Trust(span segmentlog.Span) error {
	return l.change(func(s *state) { s.Unchecked = s.Unchecked.With(span) })
}

// doubtful returns the unchecked blocks, and those that share an index with any.
func (s *state) doubtful() segmentlog.Spans {
	touched := slices.DeleteFunc(slices.Clone(s.Refs), func(r Ref) bool { return len(s.Unchecked.Within(r.Span)) == 0 })
	return s.Unchecked.With(spansOf(touched)...)
}

// Disown forgets the doubtful blocks. The log must have dropped its own copies of the unchecked ones.
func (l *Library) Disown() error {
	return l.change(func(s *state) {
		s.replace(s.doubtful())
		s.Unchecked = nil
		s.Disowned++
	})
}

// OneBlock returns the bounds of a block.
func OneBlock(height uint64) segmentlog.Bounds {
	b := segmentlog.Everything
	b.After, b.Through = height-1, height
	return b
}

// Gather writes one directory, and reports whether one was due. One goroutine at a time may call it.
func (l *Library) Gather(ctx context.Context) (bool, error) {
	var run []Ref
	for _, r := range l.Own() {
		if len(run) == l.Fanout {
			break
		} else if last := len(run) - 1; last >= 0 && (run[last].Level != r.Level || run[last].To != r.From) {
			run = nil
		}
		if r.Level < topLevel {
			run = append(run, r)
		}
	}
	if len(run) < l.Fanout {
		return false, nil
	}
	ref, err := l.writeDirectory(ctx, run)
	if err != nil {
		return true, err
	}
	return true, l.change(func(s *state) {
		if slices.Equal(run, Within(s.Refs, s.settled().Within(ref.Span))) {
			s.replace(segmentlog.Spans{ref.Span}, ref)
		}
	})
}

func (l *Library) owns(f archive.File) bool {
	return strings.HasPrefix(f.Name, l.Prefix) && fs.ValidPath(f.Name)
}

// ReadFile implements [Peer], from the node's own archive.
func (l *Library) ReadFile(ctx context.Context, f archive.File, offset, size int64) ([]byte, error) {
	if !l.owns(f) || offset < 0 || size < 0 || size > f.Size-offset {
		return nil, ErrForeign
	}
	data := make([]byte, size)
	if n, err := l.Archive.Reader(ctx, f).ReadAt(data, offset); n < len(data) {
		return nil, err
	}
	return data, nil
}

func (l *Library) store(ctx context.Context, name string, content func(io.Writer) error) (archive.File, error) {
	f, err := l.Archive.Put(ctx, name, content)
	if err != nil {
		return f, fmt.Errorf("storing history in %s: %w", l.Archive, err)
	}
	return f, nil
}

func (l *Library) storeBytes(ctx context.Context, name string, content []byte) (archive.File, error) {
	return l.store(ctx, name, func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	})
}

func (l *Library) giveWay(ctx context.Context) error {
	if l.GiveWay == nil {
		return ctx.Err()
	}
	return l.GiveWay(ctx)
}
