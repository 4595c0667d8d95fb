package validator

import (
	"bytes"
	"crypto/ed25519"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/comet"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

func TestAMissedGameLaneIsSaid(t *testing.T) { // assumption A2
	g := testGenesis(7)
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	g.Operator, g.Image, g.Limits.BatchBlocks, g.Game.Window, g.Game.Clock = keyfile.Public(key), machine.ImageHash(), 4, 50, 70
	g.Assets = []genesis.Asset{{Symbol: "USD", Supply: 1 << 40}}
	g.Balances = []genesis.Balance{{Address: g.Operator, Amount: 100 * g.Game.MinBond}}
	g.Opening = genesis.Opening{Root: merkle.Hash{1}, Hash: merkle.Hash{2}, Totals: []uint64{0}}
	state, err := ledger.New(g)
	require.NoError(t, err)
	var log bytes.Buffer
	a := &app{timing: comet.NewTiming(2 * time.Second), metrics: newMetrics(prometheus.NewRegistry()), log: slog.New(slog.NewTextHandler(&log, nil))}
	a.begin(ledgerclient.Checkpoint{State: state})
	offer := func(body ledger.Body) {
		results := a.submit([][]byte{ledger.Sign(key, state.ID(), body)})
		require.NoError(t, results[0])
	}
	block := func() [ledger.Lanes]genesis.Lane {
		effects, err := a.apply(a.propose(nil), time.Now())
		require.NoError(t, err)
		return effects.Lanes
	}
	offer(&ledger.Inbox{Deposits: []ledger.Deposit{{Amount: 1}}})
	for state.Sealed() == 0 {
		block()
		a.closeProposal(true)
	}
	require.Zero(t, a.Progress().Grace)
	for tag := range uint32(50) {
		entries := []game.Entry{{Batch: 1, Parent: g.Opening.Root, Root: merkle.Hash{byte(tag)}}}
		offer(&ledger.Play{Tx: &game.Back{Tag: tag, Amount: g.Game.MinBond, Entries: entries, Until: 100}})
	}
	block()
	a.closeProposal(false)
	require.InDelta(t, 4.8, a.Progress().Grace.Seconds(), 0.1, "a full lane is due, for six others")
	require.Empty(t, log.String(), "a small proposal does not miss for its size")

	require.False(t, a.Urgent())
	for d := range state.Game().Duels() {
		offer(&ledger.Play{Tx: &game.Move{Duel: d.ID, Hashes: slices.Repeat([]merkle.Hash{d.Mover().Root}, g.Game.Parts)}})
	}
	require.True(t, a.Urgent(), "moves wait")
	lanes := block()
	require.False(t, a.Urgent(), "the block took them all")
	require.Greater(t, lanes[ledger.GameLane].Bytes, 50*49/2*2048)
	a.closeProposal(false)
	require.Contains(t, log.String(), "too thin for the game")
}

func testGenesis(validators int) *genesis.Genesis {
	g := home.NewGenesis()
	for i := range validators {
		g.Validators = append(g.Validators, keyfile.Public(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(i + 1)}, ed25519.SeedSize))))
	}
	return g
}
