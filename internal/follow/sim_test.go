package follow_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/disk/disktest"
)

var seeds = flag.Uint64("seeds", 1000, "how many seeds to simulate; -run TestSimulation/^N$ replays one")

const (
	chainBlocks = 40
	// stormSteps is how many calls a follower makes before all faults heal.
	stormSteps = 150
	// calmSteps is all that it may then need: a block each, and a round or two of looking for a state.
	calmSteps = chainBlocks + 20
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// chain is a ledger's blocks, with what a plain run of them gives. All are by height.
type chain struct {
	genesis *genesis.Genesis
	opening []byte
	blocks  []ledgerclient.Block
	roots   []merkle.Hash
	sealed  map[uint64]snapshot
}

type snapshot struct{ ledger, cells []byte }

var theChain = sync.OnceValue(func() *chain {
	g := validatortest.Genesis(validatortest.Keys(1))
	g.Assets, g.Limits.BatchBlocks = nil, 5
	validatortest.Shorten(g, 60)
	for _, asset := range workload.Assets() {
		g.Assets = append(g.Assets, genesis.Asset{Symbol: asset.Symbol, Decimals: asset.Decimals, Supply: genesis.MaxSupply})
	}
	for _, m := range workload.Markets() {
		g.Markets = append(g.Markets, genesis.Market{Name: m.Name, Base: m.Base, Quote: m.Quote, Lot: m.Lot, Tick: m.Tick})
	}
	people, cells := workload.NewPopulation(1, 20), state.New()
	var opening bytes.Buffer
	must(exchange.WriteOpening(&opening, len(g.Assets), people.Opening()))
	summary := must(exchange.Open(cells, g.Setup(), people.Opening()))
	g.Opening = genesis.Opening{Root: cells.Root(), Hash: sha256.Sum256(opening.Bytes()), Accounts: summary.Accounts, Totals: summary.Totals}

	c := &chain{genesis: g, opening: opening.Bytes(), sealed: map[uint64]snapshot{}}
	c.blocks, c.roots = make([]ledgerclient.Block, 1), []merkle.Hash{g.Opening.Root}
	base, host := must(ledger.New(g)), exchange.NewHost(cells)
	traffic := must(people.NewGenerator(workload.Config{Chain: g.ID(), Mix: workload.Transfers}))
	for height := uint64(1); height <= chainBlocks; height++ {
		block := ledgerclient.Block{Height: height, PriorState: base.Hash()}
		if height%3 == 1 {
			good := traffic.Frame(2)
			forged := slices.Clone(good)
			forged[len(forged)-20] ^= 1
			number, last := base.LastChunk()
			chunk := &ledger.Chunk{Number: number + 1, Prev: last, Frames: [][]byte{forged, good}}
			block.Txs = [][]byte{ledger.Sign(validatortest.Key("operator"), g.ID(), chunk)}
		}
		effects := must(block.Apply(base))
		for i, placed := range effects.Frames {
			host.Apply(placed, i == 1)
		}
		c.blocks, c.roots = append(c.blocks, block), append(c.roots, cells.Root())
		if effects.Sealed != nil {
			var encoded bytes.Buffer
			must(0, cells.WriteSnapshot(&encoded))
			c.sealed[height] = snapshot{ledger: base.Marshal(), cells: encoded.Bytes()}
		}
	}
	return c
})

var (
	errKilled = errors.New("killed")
	errEnd    = errors.New("the chain's end")
	errAway   = errors.New("away")
)

// world is all that a follower meets: a ledger that prunes, sources that come and go, and a disk that forgets.
type world struct {
	*chain
	follow.Replica
	t      *testing.T
	random *rand.Rand
	saves  follow.Saves
	trace  []string

	// hasArchive says how a pruned block comes back: from a node that keeps all, or else by a snapshot.
	hasArchive bool
	pruned     uint64 // blocks up to this are gone from the other nodes

	height  uint64 // of the machine
	savedAt uint64 // its start, or its last checkpoint
	durable uint64 // the last checkpoint that was confirmed
}

// step notes a call, and reports whether a fault that strikes one in so many does.
func (w *world) step(oneIn int, format string, args ...any) bool {
	w.trace = append(w.trace, fmt.Sprintf(format, args...))
	require.Less(w.t, len(w.trace), stormSteps+calmSteps, "it does not get to the end once all is well")
	return w.stormy(oneIn)
}

func (w *world) stormy(oneIn int) bool { return len(w.trace) < stormSteps && w.random.IntN(oneIn) == 0 }

func (w *world) Opening(context.Context) ([]byte, error) {
	if w.step(2, "opening") {
		return nil, errAway
	}
	return w.opening, nil
}

func (w *world) Follow(_ context.Context, from uint64, fn func(ledgerclient.Block) error) error {
	for height := from; height <= chainBlocks; height++ {
		if w.step(15, "block %d", height) {
			return errKilled
		}
		if w.stormy(10) {
			w.pruned = min(w.pruned+w.random.Uint64N(12), chainBlocks-8)
		}
		if height <= w.pruned && (!w.hasArchive || w.stormy(2)) {
			return ledgerclient.ErrPruned
		}
		if err := fn(w.blocks[height]); err != nil {
			return err
		}
	}
	return errEnd
}

// Pruning is never asked, since its blocks take no time.
func (*world) Pruning(context.Context, uint64) (_ ledgerclient.Pruning) { return }

type source struct {
	*world
	works bool
}

func (source) String() string { return "a verifier" }

func (s source) Snapshot(_ context.Context, after uint64) (follow.Start, error) {
	if s.step(2, "snapshot after %d", after) || !s.works {
		return follow.Start{}, errAway
	}
	height := s.pruned
	if s.stormy(2) { // it is behind
		height = s.random.Uint64N(height + 1)
	}
	for s.sealed[height].ledger == nil {
		height++
	}
	if height <= after {
		return follow.Start{}, errAway
	}
	cells := must(state.ReadSnapshot(bytes.NewReader(s.sealed[height].cells)))
	return follow.Start{Ledger: must(ledger.Unmarshal(s.genesis, s.sealed[height].ledger)), Cells: cells}, nil
}

func (w *world) Resume(ctx context.Context) (*ledger.State, error) {
	base, err := w.Replica.Resume(ctx)
	w.height = 0
	if err == nil {
		w.height, w.savedAt = base.Height(), base.Height()
		require.Equal(w.t, w.roots[w.height], w.Root())
	}
	require.GreaterOrEqual(w.t, w.height, w.durable, "a checkpoint was lost")
	return base, err
}

func (w *world) Adopt(ctx context.Context, start follow.Start) error {
	require.GreaterOrEqual(w.t, start.Ledger.Height(), w.height, "it went back")
	w.height, w.savedAt = start.Ledger.Height(), start.Ledger.Height()
	return w.Replica.Adopt(ctx, start)
}

func (w *world) Execute(_ context.Context, b *follow.Block) error {
	w.height++
	require.Equal(w.t, w.height, b.Height)
	w.Run(b, nil)
	require.Equal(w.t, w.roots[b.Height], w.Root(), "after block %d", b.Height)
	if w.saves.AtSeals {
		require.True(w.t, b.Save || b.Effects.Sealed == nil, "no checkpoint at a seal")
		require.True(w.t, !b.Save || b.State.OpenFrames() == 0, "a checkpoint in an open batch")
	} else {
		require.True(w.t, b.Save || b.Height-w.savedAt < w.saves.Blocks, "a checkpoint is overdue")
	}
	if !b.Save {
		return nil
	}
	if err := w.Save(b); err != nil {
		return err
	}
	w.savedAt, w.durable = b.Height, b.Height
	return nil
}

// spoil damages or loses the checkpoint.
func (w *world) spoil() {
	content, err := os.ReadFile(w.Path)
	if err != nil {
		return
	}
	w.durable = 0
	if w.random.IntN(3) == 0 {
		require.NoError(w.t, os.Remove(w.Path))
		return
	}
	content[w.random.IntN(1+w.random.IntN(len(content)))] ^= 1
	require.NoError(w.t, os.WriteFile(w.Path, content, 0o600))
}

// simulate runs a follower through crashes until it reaches the chain's end, and returns the calls that it made.
func simulate(t *testing.T, seed uint64) []string {
	random, dir := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
	w := &world{chain: theChain(), t: t, random: random, hasArchive: random.IntN(2) == 0}
	w.saves = follow.Saves{AtSeals: random.IntN(2) == 0, Blocks: 1 + random.Uint64N(10), Transactions: random.Uint64N(10)}
	sources := []follow.Source{source{w, false}, source{w, !w.hasArchive}}
	d := disktest.Mount(t, dir)
	for {
		w.Replica = follow.Replica{Genesis: w.genesis, Path: filepath.Join(dir, "checkpoint"), Cores: 1}
		if w.step(2, "start") {
			d.PowerOffAfter(random.IntN(12))
		}
		err := follow.Run(t.Context(), follow.Config{
			Genesis: w.genesis, Data: w, Sources: sources, Machine: w, Saves: w.saves, Log: slog.New(slog.DiscardHandler),
			Sleep: func(_ context.Context, pause time.Duration) bool { w.step(1, "pause %v", pause); return true },
		})
		if errors.Is(err, errEnd) {
			require.EqualValues(t, chainBlocks, w.height)
			return w.trace
		}
		require.True(t, errors.Is(err, errKilled) || errors.Is(err, disktest.ErrOff), "it gave up: %v", err)
		if len(w.trace) >= stormSteps { // a power loss that was set in the storm came late, and the calm begins again
			w.trace = w.trace[:stormSteps]
		}
		d.PowerOff()
		d.PowerOn(random)
		if w.stormy(4) {
			w.spoil()
		}
	}
}

func TestSimulation(t *testing.T) {
	for seed := range *seeds {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			simulate(t, seed)
		})
	}
}

func TestASeedReplays(t *testing.T) {
	require.Equal(t, simulate(t, 7), simulate(t, 7))
	require.NotEqual(t, simulate(t, 7), simulate(t, 8))
}
