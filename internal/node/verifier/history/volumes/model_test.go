package volumes

import (
	"encoding/binary"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/sys/archive"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// In these tests a payload is a list of terms.
func payloadTerms(dst []segmentlog.Term, r *segmentlog.Record) ([]segmentlog.Term, error) {
	for term := range slices.Chunk(r.Payload, 8) {
		dst = append(dst, segmentlog.Term(binary.LittleEndian.Uint64(term)))
	}
	return dst, nil
}

// model is a library, with tiny files, branches and directories, beside a plain list of its records.
type model struct {
	*Library
	t       *testing.T
	random  *rand.Rand
	records []segmentlog.Record
	end     segmentlog.Position
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{t: t, random: rand.New(rand.NewPCG(seed, 0))}
	m.open(Config{
		Dir: t.TempDir(), Archive: must(archive.Open(archive.Config{}, t.TempDir())),
		Prefix: "history/", Indexer: payloadTerms, Secret: []byte{byte(seed)}, Fanout: 3,
	})
	return m
}

func (m *model) open(c Config) {
	m.Library = must(Open(c, segmentlog.Position{}))
	m.fileBytes, m.branchLinks, m.sortEntries = 40<<10, 3, 1000
}

// twin returns a model with the same records, and an empty library.
func (m *model) twin(edit func(*Config)) *model {
	other := newModel(m.t, 99)
	edit(&other.Config)
	other.records, other.end = m.records, m.end
	return other
}

// term is often one of a few small ones, like a busy account's, and otherwise like a hash.
func (m *model) term() uint64 {
	if m.random.IntN(2) == 0 {
		return m.random.Uint64N(1+m.random.Uint64N(2000)) << segmentlog.FineBits
	}
	return m.random.Uint64N(1 << segmentlog.TermBits)
}

func (m *model) blocks(count int) (segmentlog.Span, segmentlog.Records) {
	span, first := segmentlog.Span{From: m.end}, len(m.records)
	for range count {
		m.end.Height++
		for range m.random.IntN(6) {
			r := segmentlog.Record{Kind: 1, Height: m.end.Height, First: m.end.Transactions, Count: m.random.Uint32N(4), Payload: []byte{}}
			for range m.random.IntN(200) {
				r.Payload = binary.LittleEndian.AppendUint64(r.Payload, m.term())
			}
			m.records, m.end.Transactions = append(m.records, r), r.Next()
		}
		m.records = append(m.records, segmentlog.Record{Height: m.end.Height, First: m.end.Transactions, Payload: []byte{}})
	}
	span.To = m.end
	var made []*segmentlog.Record
	for i := first; i < len(m.records); i++ {
		made = append(made, &m.records[i])
	}
	return span, listed(made, nil)
}

// grow adds volumes. Fourteen leave a catalog with every level in it.
func (m *model) grow(volumes int) *model {
	for range volumes {
		span, records := m.blocks(1 + m.random.IntN(25))
		require.NoError(m.t, m.Add(m.t.Context(), span, records))
		for more := true; more; {
			more = must(m.Gather(m.t.Context()))
		}
	}
	return m
}

func (m *model) all() segmentlog.Spans { return segmentlog.Spans{{To: m.end}} }

func (m *model) query() segmentlog.Query {
	q := segmentlog.Query{Bounds: segmentlog.Everything.Within(m.all()[0]), Newest: m.random.IntN(2) == 0}
	for _, bound := range []struct {
		at  *uint64
		top uint64
	}{{&q.After, m.end.Height}, {&q.Through, m.end.Height}, {&q.Reaching, m.end.Transactions}, {&q.Before, m.end.Transactions}} {
		if m.random.IntN(4) == 0 {
			*bound.at = m.random.Uint64N(bound.top + 1)
		}
	}
	q.Low = segmentlog.Term(m.term())
	if stored := must(payloadTerms(nil, &m.records[m.random.IntN(len(m.records))])); len(stored) > 0 {
		q.Low = stored[0]
	}
	q.High = min(q.Low+segmentlog.Term(m.random.IntN(2)*m.random.IntN(5000)), 1<<segmentlog.TermBits-1)
	return q
}

// compare returns the error that ended a read, and fails the test unless all before it was right.
func (m *model) compare(got segmentlog.Records, want []segmentlog.Record) error {
	m.t.Helper()
	for r, err := range got {
		if err != nil {
			return err
		}
		require.NotEmpty(m.t, want, "a record too many")
		require.Equal(m.t, want[0], *r)
		want = want[1:]
	}
	require.Zero(m.t, len(want), "records are missing")
	return nil
}

func (m *model) find(q segmentlog.Query) error {
	m.t.Helper()
	var terms []segmentlog.Term
	want := slices.DeleteFunc(slices.Clone(m.records), func(r segmentlog.Record) bool {
		terms = must(payloadTerms(terms[:0], &r))
		return !q.Holds(&r) || !slices.ContainsFunc(terms, func(t segmentlog.Term) bool { return q.Low <= t && t <= q.High })
	})
	if q.Newest {
		slices.Reverse(want)
	}
	return m.compare(m.Find(m.t.Context(), q), want)
}

func (m *model) scanWithin(b segmentlog.Bounds) error {
	m.t.Helper()
	return m.compare(m.Scan(m.t.Context(), b), slices.DeleteFunc(slices.Clone(m.records), func(r segmentlog.Record) bool { return !b.Holds(&r) }))
}

// readAll reads every piece of every file, past the cache.
func (m *model) readAll() error {
	m.t.Helper()
	m.cache.Purge()
	return m.find(segmentlog.Query{Bounds: segmentlog.Everything.Within(m.all()[0]), High: 1<<segmentlog.TermBits - 1})
}

func (m *model) files(part string) (paths []string) {
	require.NoError(m.t, filepath.WalkDir(m.Archive.String(), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.Contains(strings.TrimPrefix(path, m.Archive.String()), part) {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}
