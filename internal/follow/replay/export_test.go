package replay

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// falsePages is a run of snapshot pages that each hold one word.
type falsePages struct {
	next state.Index
	rest []byte
	sent int
}

const (
	pageCells     = 256
	maxFalsePages = 1 << 14 // 256 MiB, so that a failure does not take the machine with it
)

func (f *falsePages) Read(dst []byte) (int, error) {
	if len(f.rest) == 0 {
		if f.sent == maxFalsePages {
			return 0, io.EOF
		}
		f.rest = append(binary.LittleEndian.AppendUint64(nil, uint64(f.next)), make([]byte, pageCells+8)...)
		f.rest[8], f.rest[8+pageCells] = 1, 1
		f.next, f.sent = f.next+pageCells, f.sent+1
	}
	n := copy(dst, f.rest)
	f.rest = f.rest[n:]
	return n, nil
}

func TestImportTakesNoMoreThanTheTrueState(t *testing.T) { // fault V2
	s := shared()
	e := s.create(t, small(t.TempDir()))
	s.play(t, e, 1, 4, true)
	s.finalize(t, e, 3)
	var export, cells, head bytes.Buffer
	check(t, e.Export(&export))
	check(t, e.ReadFinal(func(_ Checkpoint, final *state.Store) {
		check(t, final.WriteSnapshot(&cells))
		first := state.New()
		for i := range state.Index(1 << exchange.HeadBits) {
			first.Set(i, final.Get(i))
		}
		check(t, first.WriteSnapshot(&head))
		head.Truncate(head.Len() - 8) // the mark of its end
	}))
	preamble := export.Bytes()[:export.Len()-cells.Len()]
	load := func(parts ...io.Reader) error {
		_, err := importInto(small(t.TempDir()), io.MultiReader(parts...), func(Checkpoint) error { return nil })
		return err
	}

	for region := range uint64(state.Regions) {
		flood := &falsePages{next: state.At(region, 0)}
		require.ErrorIs(t, load(bytes.NewReader(preamble), flood), ErrWrongRoot, "region %d, after false first cells", region)
		require.Less(t, flood.sent, 100, "region %d", region)

		flood = &falsePages{next: max(state.At(region, 0), 1<<exchange.HeadBits)}
		require.ErrorContains(t, load(bytes.NewReader(preamble), bytes.NewReader(head.Bytes()), flood), "where the state has nothing", "region %d", region)
		require.Less(t, flood.sent, 100, "region %d", region)
	}

	inflated, flood := slices.Clone(preamble), &falsePages{next: state.At(2, 0)}
	binary.LittleEndian.PutUint32(inflated[len(inflated)-binary.Size(sizeProof{}):], 1<<30) // the count of accounts
	require.ErrorIs(t, load(bytes.NewReader(inflated), flood), ErrWrongRoot)
	require.Zero(t, flood.sent)

	var header bytes.Buffer
	check(t, put(&header, exportHeader{Name: exportName, Version: exportVersion, Chain: e.disk.Chain, BlobBytes: maxBlobBytes + 1}))
	require.ErrorIs(t, load(&header, flood), disk.ErrDamaged)
	require.Zero(t, flood.sent)
}

func importInto(cfg Config, r io.Reader, trust func(Checkpoint) error) (*Engine, error) {
	store, at, err := ReadExport(r, cfg.Chain, trust)
	if err != nil {
		return nil, err
	}
	return Create(cfg, store, at)
}

func TestThreeMillionUsersFitInASnapshot(t *testing.T) {
	const holdingBytes, holdings = 49, 3_000_000 * 5 // four assets and a sequence number
	var header bytes.Buffer
	check(t, put(&header, exportHeader{Name: exportName, Version: exportVersion, Chain: testChain, BlobBytes: holdings * holdingBytes}))
	_, err := readExportHeader(&header, testChain)
	require.ErrorIs(t, err, io.EOF, "it should go on to read the state")
}
