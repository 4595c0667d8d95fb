package operate

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/lab/load"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/ops/govern"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// foundRanked starts a cluster whose chain plays the ranked game, as those of the first releases do.
func foundRanked(t *testing.T) *site {
	g := load.Genesis(blockTime)
	g.UseRankedGame()
	g.Game.Window, g.Game.Clock, g.Game.Cover, g.Game.Heard = 80, 60, 4, 8
	s := &site{t: t, dir: t.TempDir(), binary: devnettest.Binary(t)}
	s.Cluster = devnettest.Start(t, patience, devnet.Options{
		Dir: s.path("cluster"), Binary: s.binary, Genesis: g, Accounts: workload.NewPopulation(loadSeed, 100).Opening(),
	})
	s.ctx, s.client = s.Context(), s.dial()
	return s
}

func TestARankedChainMovesToTheOpenGameUnderLoad(t *testing.T) {
	devnettest.Parallel(t)
	s := foundRanked(t)
	traffic, faucet := s.pay(), filepath.Join("cluster", devnet.FaucetFile)
	key, err := keyfile.Read(filepath.Join(s.Of(deploy.Verifier)[0].Home, home.KeyFile))
	require.NoError(t, err)
	verifier := client.AddressOf(key)
	account, err := s.client.LedgerAccount(s.ctx, client.AddressOf(s.Faucet))
	require.NoError(t, err)
	idle := s.client.FormatAmount(genesis.BondAsset, account.Balances[genesis.BondAsset]/100*99)

	s.refuses("once a decree has scheduled", "decree", "reserve", "--key", faucet, idle)
	s.refuses("too small for the supply", "decree", "game", "first.json", "--bond", "1000")
	s.refuses("need a clock of", "decree", "game", "first.json", "--set", "game.clock=10")
	s.refuses("to "+verifier.Checksummed(), "decree", "game", "first.json")
	first := decode[govern.Motion](t, s.run("decree", "game", "first.json", "--at", fmt.Sprint(govern.Never), "--json"))
	require.Equal(t, game.DefaultParams().Clock, first.Terms.Game.Clock, "a short window does not shorten the clock")
	s.decree("first.json")
	s.run("decree", "reserve", "--key", faucet, idle)
	bond := decode[govern.Motion](t, s.run("decree", "game", "quote.json", "--at", fmt.Sprint(govern.Never), "--json")).Terms.Game.MinBond
	require.Less(t, bond, first.Terms.Game.MinBond/10)
	s.refuses("no verifier is known to be able to lock", "decree", "game", "second.json")
	require.NoError(t, s.client.LedgerSend(s.ctx, s.Faucet, verifier, genesis.BondAsset, bond))
	bond = decode[govern.Motion](t, s.run("decree", "game", "second.json", "--set", "game.clock=100", "--json")).Terms.Game.MinBond
	s.decree("second.json")

	s.until("the verifier has one stake, which is the new bond", func() bool {
		stakes, err := s.client.Stakes(s.ctx, verifier)
		return err == nil && len(stakes) == 1 && stakes[0].Amount == bond
	})
	traffic.flows()
	t.Log("more liars than the ranked game would have heard, each as rich as the verifier")
	s.beatLiar(s.client, "--count", fmt.Sprint(3*s.Genesis.Game.Heard))

	t.Log("empty disks catch up through the move")
	for _, name := range []string{"ledger0", "sequencer0", "verifier0"} {
		require.NoError(t, s.node(name).Wipe())
		s.start(s.node(name))
		s.settle()
	}
	traffic.finish()
}
