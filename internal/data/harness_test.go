package data

import (
	"bytes"
	"crypto/ed25519"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/sys/disk/disktest"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

const (
	validators = 7
	// A test's block holds ten chunks of chunkFrames frames.
	chunkFrames, frameBytes = 28, 16_000
)

func keyOf(n int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(n)}, 32))
}

var (
	operator, successor = keyOf(100), keyOf(101)
	nobody              = make([]bool, validators)
)

// world is validator 0, on a disk that forgets. The test plays the others.
type world struct {
	*Store
	t     testing.TB
	state *ledger.State
	dir   string
	disk  *disktest.Disk
}

func newWorld(t testing.TB) *world {
	g := home.NewGenesis()
	l := &g.Limits
	g.Game.Tables.Moves, g.Game.Tables.Seats, g.Game.Tables.Backings = 400, 20, 40 // which fit a small lane
	l.BlockBytes, l.GameLane.Bytes, l.Floor = 4608<<10, 2<<20, genesis.Floor{}
	l.ChunkBytes, l.DataLane.Bytes, l.OrdinaryLane.Bytes = l.TxBytes, 2<<20, l.TxBytes
	for n := range validators {
		g.Validators = append(g.Validators, keyfile.Public(keyOf(n)))
	}
	g.Operator, g.Image = keyfile.Public(operator), machine.ImageHash()
	g.Assets = []genesis.Asset{{Symbol: "USD", Supply: 1 << 40}}
	g.Opening = genesis.Opening{Root: merkle.Hash{1}, Hash: merkle.Hash{2}, Totals: []uint64{0}}
	state, err := ledger.New(g)
	require.NoError(t, err)
	w := &world{t: t, state: state, dir: t.TempDir()}
	w.disk = disktest.Mount(t, w.dir)
	w.restart()
	return w
}

func (w *world) restart() {
	var err error
	w.Store, err = Open(NewFiles(filepath.Join(w.dir, "chunks")), w.state, keyOf(0), slog.New(slog.DiscardHandler))
	require.NoError(w.t, err)
}

func (w *world) losePower() {
	w.disk.PowerOff()
	w.disk.PowerOn(nil)
	w.restart()
}

// chunk is a labelled chunk.
type chunk struct {
	ledger.Label
	data *ledger.Data
}

// after returns a chunk that follows prev, whose frames are filled with one byte.
func (w *world) after(prev chunk, frames int, fill byte) chunk {
	data := append(frame.Header{Length: frameBytes, Signatures: 1, Work: 1}.Append(nil), bytes.Repeat([]byte{fill}, frameBytes)...)
	d := (&ledger.Chunk{Number: prev.Number + 1, Prev: prev.Hash, Frames: slices.Repeat([][]byte{data}, frames)}).Data()
	return chunk{d.Sign(operator, w.state.ID()), d}
}

func (w *world) first(fill byte) chunk { return w.after(chunk{}, 1, fill) }

func (w *world) put(chunks ...chunk) {
	w.t.Helper()
	for _, c := range chunks {
		require.NoError(w.t, w.Put(c.Label, c.data))
	}
}

func (w *world) note(label ledger.Label, from int) Note {
	return Note{label, label.Receipt(keyOf(from), w.state.ID(), uint8(from), w.state.Height())}
}

func (w *world) hear(c chunk, from ...int) {
	w.t.Helper()
	for _, n := range from {
		w.Hear(w.note(c.Label, n))
	}
}

// block applies a block, whose chunks must be on the disk.
func (w *world) block(txs ...[]byte) {
	w.t.Helper()
	labels := ledger.References(txs)
	require.Empty(w.t, w.Need(labels))
	data, err := w.Load(labels)
	require.NoError(w.t, err)
	effects, err := w.state.Apply(txs, data...)
	require.NoError(w.t, err)
	require.NoError(w.t, w.Advance(effects.Height, w.state.Cursor(), effects.Chunks))
}

func (w *world) blocks(count int) {
	for range count {
		w.block()
	}
}

func (w *world) ready() []ledger.Label { return ledger.References(w.Ready(nobody, time.Now())) }

func (w *world) onDisk(c chunk) bool {
	_, err := w.Load([]ledger.Label{c.Label})
	return err == nil
}

// promised reports whether the store would tell its peers of a receipt for c.
func (w *world) promised(c chunk) bool {
	notes, _ := w.Notes()
	return slices.ContainsFunc(notes, func(n Note) bool { return n.Label.Summary == c.Summary })
}
