package volumes

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/disk/disktest"
)

func TestReadsMatchAPlainList(t *testing.T) {
	t.Parallel()
	m := newModel(t, 1).grow(14)
	m.open(m.Config)
	var levels []int
	for _, ref := range m.Own() {
		levels = append(levels, ref.Level)
	}
	require.Equal(t, []int{2, 1, 0, 0}, levels)
	for range 150 {
		q := m.query()
		require.NoError(t, m.find(q))
		require.NoError(t, m.scanWithin(q.Bounds))
	}
	require.NoError(t, m.Checked(t.Context(), m.all()))
	require.ErrorIs(t, m.scanWithin(OneBlock(m.end.Height+1)), segmentlog.ErrDropped)
}

func spoil(t *testing.T, path string, at int) (undo func()) {
	sound := must(os.ReadFile(path))
	content := slices.Clone(sound)
	content[at] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return func() { require.NoError(t, os.WriteFile(path, sound, 0o600)) }
}

func TestDamageNeverChangesAnAnswerAndIsMended(t *testing.T) {
	t.Parallel()
	m, ctx := newModel(t, 2).grow(10), t.Context()
	refused, rewritten := 0, 0
	for _, path := range m.files("") {
		f, _ := archive.ParseKey(path)
		sound := must(os.ReadFile(path))
		undo := spoil(t, path, m.random.IntN(int(f.Size)))
		if m.random.IntN(3) == 0 {
			require.NoError(t, os.Remove(path))
		}
		if err := m.readAll(); err != nil {
			require.True(t, archive.Lost(err), err)
			require.True(t, archive.Lost(m.Mend(ctx)))
			require.NotEmpty(t, m.Archived().Damaged)
			refused++
		} else if require.NoError(t, m.Mend(ctx)); f.Name[len(f.Name)-1] != 'r' { // nothing reads a spare footer
			require.Equal(t, sound, must(os.ReadFile(path)))
			rewritten++
		}
		undo()
		require.NoError(t, m.Mend(ctx))
		require.Empty(t, m.Archived().Damaged)
	}
	require.GreaterOrEqual(t, refused, 10)
	require.GreaterOrEqual(t, rewritten, 4)
}

func TestALostVolumeIsReplacedInsideItsDirectory(t *testing.T) {
	t.Parallel()
	m, ctx := newModel(t, 3).grow(4), t.Context()
	span, records := m.blocks(5)
	require.NoError(t, m.Add(ctx, span, records))
	lost := m.files(m.Own()[2].File.Name)[0]
	m.grow(5)
	require.NoError(t, os.Remove(lost))
	require.ErrorIs(t, m.readAll(), archive.ErrMissing)
	require.ErrorIs(t, m.Mend(ctx), archive.ErrMissing)
	require.Equal(t, segmentlog.Spans{span}, m.Archived().Damaged)

	m.fileBytes = 1 // so that the new volume has other files, as a refill's has
	require.NoError(t, m.Add(ctx, span, records))
	require.NoFileExists(t, lost)
	require.NoError(t, m.Mend(ctx))
	require.Empty(t, m.Archived().Damaged)
	require.NoError(t, m.readAll())

	m.open(m.Config)                                                                         // with nothing cached
	require.NoError(t, m.Checked(ctx, m.all()), "the directory still names the lost volume") // ER106
	for _, ref := range m.Own() {
		if ref.Level > 0 {
			require.NoError(t, os.RemoveAll(filepath.Join(m.Archive.String(), ref.File.Key())))
		}
	}
	require.NoError(t, m.readAll())
	require.NoError(t, m.Mend(ctx))
	require.NoError(t, m.readAll())
}

func TestACheckWithNoCatalogPassesNothing(t *testing.T) { // ER103
	t.Parallel()
	m := newModel(t, 3).grow(1)
	spoil(t, m.catalogPath(), 30)
	_, err := must(Open(m.Config, segmentlog.Position{})).Check(t.Context(), func(uint64) {})
	require.ErrorContains(t, err, "nothing was checked")
}

func TestWhatACheckFindsIsMendedByTheNode(t *testing.T) {
	t.Parallel()
	m, ctx := newModel(t, 3).grow(4), t.Context()
	checker := must(Open(m.Config, segmentlog.Position{}))
	require.Empty(t, must(checker.Check(ctx, func(uint64) {})))
	last := m.Own()[1]
	spoil(t, m.files(last.File.Name)[0], 0)
	spoil(t, m.files("-footer")[0], 0)
	faults := must(checker.Check(ctx, func(uint64) {}))
	require.Len(t, faults, 2)

	require.NoError(t, checker.Report(faults))
	require.ErrorIs(t, m.Mend(ctx), archive.ErrDamaged)
	require.Equal(t, segmentlog.Spans{last.Span}, m.Archived().Damaged)
	require.Equal(t, faults[1:], must(checker.Check(ctx, func(uint64) {})))
}

// garbler changes what a peer sends.
type garbler struct{ Peer }

func (g garbler) ReadFile(ctx context.Context, f archive.File, offset, size int64) ([]byte, error) {
	data, err := g.Peer.ReadFile(ctx, f, offset, size)
	slices.Reverse(data)
	return data, err
}

func TestACatalogGivesAllHistoryAtOnceAndItsFilesFollow(t *testing.T) {
	t.Parallel()
	lender := newModel(t, 4).grow(14)
	m := lender.twin(func(c *Config) { c.Peers = []Peer{garbler{lender}, lender} })
	require.NoError(t, m.Adopt(must(DecodeRefs(EncodeRefs(lender.Own())))))
	require.NoError(t, m.readAll())
	require.Empty(t, m.Own())

	for more := true; more; {
		more = must(m.Copy(t.Context(), false))
	}
	require.Len(t, m.files(""), len(lender.files("")))
	require.NoError(t, os.RemoveAll(lender.Archive.String()))
	require.NoError(t, m.readAll())
	require.Equal(t, m.all(), m.Unchecked())
	require.NoError(t, m.Checked(t.Context(), m.all()))
	require.Empty(t, m.Unchecked())
}

func TestFilesThatNobodyHasBecomeAGapOnlyOnceItGivesUp(t *testing.T) {
	t.Parallel()
	lender := newModel(t, 4).grow(4)
	m := lender.twin(func(*Config) {})
	require.NoError(t, m.Adopt(lender.Own()))
	for _, want := range []segmentlog.Spans{nil, m.all()} {
		_, err := m.Copy(t.Context(), want != nil)
		require.ErrorIs(t, err, archive.ErrMissing)
		require.Equal(t, want, m.Archived().Damaged)
	}
	m.Peers = []Peer{lender}
	must(m.Copy(t.Context(), true))
	require.Empty(t, m.Archived().Damaged)
}

func TestAnIndexThatHidesARecordFailsItsCheck(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]func(*model) []Ref{
		"of a volume": func(m *model) []Ref {
			m.Indexer = func(dst []segmentlog.Term, r *segmentlog.Record) ([]segmentlog.Term, error) {
				return payloadTerms(dst, &segmentlog.Record{Payload: r.Payload[:min(len(r.Payload), 190*8)]})
			}
			return m.grow(3).Own()
		},
		"of a directory": func(m *model) []Ref {
			w := m.newWriter(t.Context(), m.grow(2).all()[0], 1)
			w.footer.children = m.Own()
			require.NoError(t, m.mergeTables(t.Context(), m.Own()[:1], w.addEntry))
			return []Ref{must(w.finish())}
		},
	} {
		liar := newModel(t, 5)
		refs := lie(liar)
		m := liar.twin(func(c *Config) { c.Archive = liar.Archive })
		require.NoError(t, m.Adopt(refs))
		require.ErrorIs(t, m.Checked(t.Context(), m.all()), ErrMalformed, name)
		require.NoError(t, m.Disown())
		require.NoError(t, m.Adopt(refs))
		require.Empty(t, m.Archived().Spans)
	}
}

func TestOnlyItsOwnWholeHeadIsRecalled(t *testing.T) {
	t.Parallel()
	m, ctx := newModel(t, 6), t.Context()
	signingID := func() frame.ChainID { return frame.ChainID{9} }
	recall := func(l *Library) (*Heads, Head) {
		heads, head, err := l.Recall(ctx)
		require.NoError(t, err)
		return heads, head
	}
	for _, skipped := range []int{0, 0, 997, 0, 999, 999, 999} {
		heads, _ := recall(m.Library)
		heads.next += skipped
		require.NoError(t, m.grow(1).find(m.query()))
		require.NoError(t, heads.Publish(ctx, signingID))
		_, head := recall(m.Library)
		require.Equal(t, Head{m.Own(), signingID()}, head)
	}
	heads, before := recall(m.Library)
	stranger := m.twin(func(c *Config) { c.Archive = m.Archive })
	_, head := recall(stranger.Library)
	require.Empty(t, head.Refs)

	must(m.storeBytes(ctx, m.headFolder(4)+"/007", slices.Concat(make([]byte, 64), EncodeRefs(stranger.grow(1).Own()))))
	m.grow(1)
	require.NoError(t, heads.Publish(ctx, signingID))
	spoil(t, m.files("/4/001")[0], 70)
	_, head = recall(m.Library)
	require.Equal(t, before, head)
}

func TestWhatTheCatalogShowsSurvivesAPowerLoss(t *testing.T) {
	t.Parallel()
	m := newModel(t, 7).grow(1)
	disks := []*disktest.Disk{disktest.Mount(t, m.Dir), disktest.Mount(t, m.Archive.String())}
	for range 4 {
		m.grow(1)
		for _, d := range disks {
			d.PowerOff()
			d.PowerOn(nil)
		}
		m.open(m.Config)
		require.NoError(t, m.readAll())
	}
}

func FuzzPieces(f *testing.F) {
	ref := Ref{To: segmentlog.Position{Height: 1}, Level: 1}
	f.Add(appendLeaf(nil, []uint64{entryOf(5, 1), entryOf(5, 9), entryOf(1<<40, placeMask)}))
	f.Add(EncodeChunk([]segmentlog.Record{{Height: 7, Payload: []byte("page")}}))
	f.Add((&footer{table: tree{1, []link{{}}}, children: []Ref{ref}}).encode())
	f.Add(EncodeRefs([]Ref{ref}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if entries, err := decodeLeaf(data); err == nil {
			require.Equal(t, entries, must(decodeLeaf(appendLeaf(nil, entries))))
		}
		if records, err := DecodeChunk(data); err == nil {
			require.Equal(t, records, must(DecodeChunk(EncodeChunk(records))))
		}
		if footer, err := decodeFooter(data); err == nil {
			require.Equal(t, footer, must(decodeFooter(footer.encode())))
		}
		if refs, err := DecodeRefs(data); err == nil {
			require.Equal(t, refs, must(DecodeRefs(EncodeRefs(refs))))
		}
	})
}
