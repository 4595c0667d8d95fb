package oldblocks

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/disk/disktest"
)

func TestTheLatestEntryForABlockCounts(t *testing.T) {
	require.Equal(t, entryBytes, binary.Size(Entry{}))
	rapid.Check(t, func(t *rapid.T) {
		const blocks = 30
		var p page
		var want [blocks + 2]int64
		for id := range rapid.Int64Range(0, 10).Draw(t, "entries") {
			e := Entry{From: rapid.Uint64Range(1, blocks).Draw(t, "from"), Size: id + 1}
			e.Through = rapid.Uint64Range(e.From, blocks).Draw(t, "through")
			p = p.with(e)
			for height := e.From; height <= e.Through; height++ {
				want[height] = e.Size
			}
		}
		var got [blocks + 2]int64
		for height := range uint64(len(got)) {
			if i := p.search(height); i < p.len() && p.at(i).From <= height {
				got[height] = p.at(i).Size
			}
		}
		require.Equal(t, want, got)
	})
}

func TestACatalogOfManyPagesSurvivesAPowerLoss(t *testing.T) {
	dir := t.TempDir()
	d := disktest.Mount(t, dir)
	entries := []Entry{
		{From: 1, Through: 9},
		{From: 10, Through: 19, FirstChunk: 1, LastChunk: 4},
		{From: 20, Through: 29},
		{From: 30, Through: 39, FirstChunk: 5, LastChunk: 5},
		{From: pageBlocks, Through: pageBlocks + 9},
		{From: 3 * pageBlocks, Through: 3*pageBlocks + 9, FirstChunk: 8, LastChunk: 9},
	}
	c, err := openCatalog(dir + "/catalog")
	require.NoError(t, err)
	require.NoError(t, errors.Join(c.Enter(entries[5]), c.Enter(entries[:4]...), c.Enter(entries[4])))
	d.PowerOff()
	d.PowerOn(nil)
	c, err = openCatalog(c.dir)
	require.NoError(t, err)
	for _, want := range entries {
		got, _, err := c.Find(want.Through)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
	for number, from := range []uint64{0, 10, 10, 10, 10, 30, 0, 0, 3 * pageBlocks, 3 * pageBlocks, 0} {
		got, found, err := c.FindChunk(uint64(number))
		require.NoError(t, err)
		require.Equal(t, from != 0, found, number)
		require.True(t, !found || got.From == from, number)
	}
	for height, want := range map[uint64]uint64{1: 1, 25: 1, 40: 1, 41: 41, pageBlocks + 10: pageBlocks} {
		from, err := c.RunBelow(height)
		require.NoError(t, err)
		require.Equal(t, want, from)
	}
	below, err := c.Below(3*pageBlocks - 1)
	require.NoError(t, err)
	require.Equal(t, uint64(pageBlocks+9), below)

	require.NoError(t, os.Truncate(c.path(3), 100))
	c, err = openCatalog(c.dir)
	require.NoError(t, err, "a damaged page is only a gap")
	require.Equal(t, below, c.Top())
}

func FuzzVolumeName(f *testing.F) {
	s := &Store{dirBlocks: dirBlocks, prefix: "chain"}
	f.Add(s.File(Volume{First: 1000, Last: 1999, FirstChunk: 3, LastChunk: 9}).Name)
	f.Fuzz(func(t *testing.T, name string) {
		if v, ok := s.parse(archive.File{Name: name}); ok {
			require.Less(t, v.Last-v.First, uint64(Span))
		}
	})
}

// Whatever a volume holds, no block that the validators have not signed comes out of it.
func FuzzVolume(f *testing.F) {
	index, _ := binary.Append([]byte("a record"), le, []place{{End: 4, RecordBytes: 4}, {End: 8, RecordBytes: 2, LastChunk: 1}})
	f.Add(index)
	f.Add([]byte{})
	g := genesis.Default()
	g.Validators = []genesis.Address{{1}}
	f.Fuzz(func(t *testing.T, content []byte) {
		a, err := archive.Open(archive.Config{}, t.TempDir())
		require.NoError(t, err)
		s, err := Open(Options{Archive: a, Dir: t.TempDir(), Genesis: g, Eras: func() era.List { return era.NewList(g) }})
		require.NoError(t, err)
		v := Volume{First: 1, Last: 2}
		stored, err := a.Put(t.Context(), s.File(v).Name, func(w io.Writer) error { return binary.Write(w, le, content) })
		require.NoError(t, err)
		v.Size, v.Hash = stored.Size, stored.Hash
		_, err = s.Chunk(t.Context(), v, 1, archive.Hash{})
		require.ErrorIs(t, err, archive.ErrDamaged)
		require.ErrorIs(t, s.Check(t.Context(), Entry{Through: 2, Volume: v}), archive.ErrDamaged)
	})
}
