package operate

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/lab/load"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/ops/govern"
	"github.com/tidewell/quayside/internal/ops/health"
)

func TestAChainWithNoFloorGetsTheSmallestCapsByDecreeAndIsBraked(t *testing.T) {
	devnettest.Parallel(t)
	g := load.Genesis(blockTime)
	g.Limits.Floor, g.Limits.BlockSignatures, g.Limits.BlockWork = genesis.Floor{}, 420_000, 2_800_000
	g.Game = g.Game.Shortened(80, game.Ledger{Slots: g.Limits.GameLane.Slots, Validators: 5, BatchBlocks: g.Limits.BatchBlocks})
	s := &site{t: t, dir: t.TempDir(), binary: devnettest.Binary(t)}
	s.Cluster = devnettest.Start(t, patience, devnet.Options{
		Dir: s.path("cluster"), Binary: s.binary, Genesis: g, Ledgers: 5, Verifiers: 1, Accounts: workload.NewPopulation(loadSeed, 100).Opening(),
	})
	s.ctx, s.client = s.Context(), s.dial()
	traffic := s.pay()
	up, err := ledgerclient.New(s.Genesis, s.Ledger)
	require.NoError(t, err)
	defer up.Close()

	s.refuses("at most 8 times their floor", "decree", "caps", "caps.json", "--set", "limits.floor.signatures=400000,limits.floor.work=2800000,"+
		"limits.floor.bytes=20000000,limits.block_work=30000000")
	motion := decode[govern.Motion](t, s.run("decree", "caps", "caps.json", "--json"))
	smallest := genesis.DefaultLimits()
	smallest.UseSmallestCaps()
	require.Equal(t, smallest, motion.Terms.Limits)
	s.decree("caps.json")
	s.until("a stranger's brake is taken", func() bool {
		at, err := up.Cursors(s.ctx)
		if err == nil && at.BrakedThrough == 0 {
			_ = up.Submit(s.ctx, ledger.Sign(s.Faucet, s.Genesis.ID(), &ledger.Play{Tx: &game.Brake{Through: at.Height + 80}})) // refused until the switch
		}
		return at.GetBrakedThrough() > 0
	})
	report, _, _ := s.try("status", "--json")
	require.Contains(t, decode[health.Report](t, report).Slowed, "braked the ledger")
	traffic.flows()

	type debts struct {
		Debts []struct{ Stake, Debt uint64 }
	}
	owed := decode[debts](t, s.run("decree", "debts", "--json")).Debts
	require.Len(t, owed, 1)
	stake := strconv.FormatUint(owed[0].Stake, 10)
	s.refuses("can be barred once it owes", "decree", "bar", "bar.json", "--stake", stake)
	s.run("decree", "forgive", "forgive.json", "--stake", stake)
	s.decree("forgive.json")
	require.Empty(t, decode[debts](t, s.run("decree", "debts", "--json")).Debts)
	traffic.finish()
}

func TestARunningChainTakesTheLargestCapsByDecreeAndStillBeatsALiar(t *testing.T) {
	devnettest.Parallel(t)
	s := found(t, 1)
	traffic := s.pay()
	require.Contains(t, s.run("decree", "caps", "caps.json", "--caps", "1m"), "every challenger needs 16 cores and 42 GB")
	s.decree("caps.json")
	largest, err := genesis.SizeNamed("1m")
	require.NoError(t, err)
	chain := govern.Ledger{Genesis: s.Genesis, Client: s.ledger()}
	s.until("the caps are in force", func() bool {
		state, err := chain.State(s.ctx)
		require.NoError(t, err)
		return state.Limits().AtFloor() == largest.Floor
	})
	traffic.flows()
	s.beatLiar(s.client)
	traffic.finish()
}
