package operate

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/lab/load"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/ops/govern"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

var week = flag.Bool("week", false, "give the long window's test 15,120 blocks and 200 liars, and an outage in slices too; each takes 10 minutes")

func TestAChainMovesToALongWindowAndOutlastsItsVerifiersOutage(t *testing.T) {
	t.Run("at once", func(t *testing.T) { outlast(t, 1, false) })
	if *week {
		t.Run("in slices", func(t *testing.T) { outlast(t, 8, false) })
		t.Run("at once, with an upgrade", func(t *testing.T) { outlast(t, 1, true) })
		t.Run("in slices, with an upgrade", func(t *testing.T) { outlast(t, 8, true) })
	}
}

func TestADecreeUnderALongWindowStopsPaymentsOnlyForAMoment(t *testing.T) {
	if !*week {
		t.Skip("needs -week")
	}
	devnettest.Parallel(t)
	g := load.Genesis(50 * time.Millisecond)
	g.UseWindow(700, 1)
	s := oneOfEach(t, g, devnettest.Binary(t))
	traffic := s.pay()
	at := decode[govern.Motion](t, s.run("decree", "game", "clock.json", "--set", "game.clock=160", "--at", fmt.Sprint(s.settle().Height+1600), "--json")).Height
	s.decree("clock.json")
	s.status(0, "no new root can be backed")
	traffic.flows()
	held := s.settle()
	require.NotZero(t, held.BackingFrom, "payments were posted during the hold")

	s.until("what was held back is final", func() bool { return s.settle().FinalBatch >= held.SealedBatch })
	up, err := ledgerclient.New(s.Genesis, s.Ledger)
	require.NoError(t, err)
	defer up.Close()
	var empty []int
	for height := at - 10; height <= at+40; height++ {
		block, err := up.Block(s.ctx, height)
		require.NoError(t, err)
		if len(block.Data) == 0 {
			empty = append(empty, int(height)-int(at))
		}
	}
	t.Logf("blocks with no chunk, counted from the decree's: %v", empty)
	story, err := s.client.Dispute(s.ctx, held.SealedBatch)
	require.NoError(t, err)
	require.EqualValues(t, 160, story.ClockBlocks)
	traffic.finish()
}

// oneOfEach starts a chain with one validator, which can make short blocks, and one verifier.
func oneOfEach(t *testing.T, g *genesis.Genesis, binary string) *site {
	s := &site{t: t, dir: t.TempDir(), binary: binary}
	s.Cluster = devnettest.Start(t, 3*patience, devnet.Options{
		Dir: s.path("cluster"), Binary: s.binary, Genesis: g, Ledgers: 1, Verifiers: 1, Accounts: workload.NewPopulation(loadSeed, 100).Opening(),
	})
	s.ctx, s.client = s.Context(), s.dial()
	return s
}

// outlast freezes the only verifier for its whole allowance, in so many slices. An upgrade comes halfway through that.
func outlast(t *testing.T, cuts uint64, upgrades bool) {
	devnettest.Parallel(t)
	g, window, liars := load.Genesis(50*time.Millisecond), 700, 4
	if *week {
		g.BlockMillis, window, liars = 30, 15_120, 200
	}
	binary := devnettest.Binary(t)
	if upgrades {
		binary = nextRelease(t)
	}
	g.UseWindow(100, 1)
	s := oneOfEach(t, g, binary)
	up, err := ledgerclient.New(s.Genesis, s.Ledger)
	require.NoError(t, err)
	defer up.Close()
	reach := func(height uint64) uint64 {
		s.until(fmt.Sprint("block ", height), func() bool { up.Statuses(s.ctx); return up.Tip().Height >= height })
		return up.Tip().Height
	}
	verifier := s.node("verifier0")
	s.fundTheDuellists()

	traffic := s.pay()
	upgradeAt := uint64(window/7 + window*3/14)
	if upgrades { // while its notice is still short
		s.run("decree", "upgrade", "upgrade.json", "--at", fmt.Sprint(upgradeAt))
		s.decree("upgrade.json")
	}
	terms := decode[govern.Motion](t, s.run("decree", "game", "long.json", "--window", fmt.Sprint(window), "--at", fmt.Sprint(reach(0)+400), "--json")).Terms.Game
	s.decree("long.json")
	s.status(0, "allowance")
	traffic.flows()
	withdrawal := s.spawn(s.binary, "withdraw", "1", "USD", "--key", "carrier.key")
	s.hear(withdrawal, "ithdrawal 0")

	periods, err := s.client.Periods(s.ctx, 0, 1)
	require.NoError(t, err)
	batch := periods.Batches[0].Number + 2
	gangs := []*process{
		s.spawn(s.binary, "liar", "mixed", "--count", fmt.Sprint(liars), "--style", "prompt,prompt,prompt,slow", "--batch", fmt.Sprint(batch), "--seed", "1", "--json"),
		s.spawn(s.binary, "liar", "invented-withdrawal", "--key", "thief.key", "--batch", fmt.Sprint(batch), "--seed", "1", "--json"),
	}
	var story *api.GetDisputeResponse
	await := func(what string, happened func() bool) {
		s.until(what, func() bool {
			story, err = s.client.Dispute(s.ctx, batch)
			return err == nil && happened()
		})
	}
	await("the verifier has a duel", func() bool {
		return len(story.Duels) > 0 && story.Rivals[0].Verdict == api.Verdict_VERDICT_VALID && (story.Duels[0].Higher == story.Rivals[0].Stake || story.Duels[0].Lower == story.Rivals[0].Stake)
	})
	require.True(t, !upgrades || reach(0) < upgradeAt, "the upgrade came before the dispute")
	for range cuts {
		verifier.Pause()
		back := reach(reach(0) + terms.Long.Allowance/cuts)
		verifier.Resume()
		reach(back + terms.Clock/4)
	}

	await("the period is decided", func() bool { return story.Batch.FinalHeight != 0 })
	require.Equal(t, api.PostedState_POSTED_STATE_FINAL, story.Batch.State)
	require.EqualValues(t, liars+1, story.Batch.RemovedRoots)
	require.Equal(t, api.Defeat_DEFEAT_NONE, story.Rivals[0].Out)
	t.Logf("decided %d blocks after its first root, in %d rounds and %d duels; %d liars lost to a proof and %d on time; the slowest of %d honest moves took %d blocks",
		story.Batch.FinalHeight+terms.Window-story.Batch.WindowCloses, story.RoundCount, story.DuelCount, story.OutByProof, story.OutByClock, story.HonestMoves, story.HonestWaitMaxBlocks)
	for _, gang := range gangs {
		<-gang.exited
		report := decode[liar.Report](t, gang.output())
		require.Equal(t, report.Admitted, report.Removed)
		require.Zero(t, report.PayoutsPaid)
	}
	require.Contains(t, s.run("withdrawal", "0", "--wait"), "paid")
	require.Contains(t, s.run("dispute", "show", fmt.Sprint(batch)), "are one period")
	s.run("proof", "get", "--out", "proof.json", "--account", "50")
	require.Contains(t, s.run("proof", "check", "proof.json"), "batch")
	traffic.finish()
	require.Equal(t, upgrades, s.settle().Image != s.Genesis.Image.String())
}

func (s *site) fundTheDuellists() {
	t := s.t
	defender, err := keyfile.Read(s.path("cluster", "verifier0", "node.key"))
	require.NoError(t, err)
	thief, err := keyfile.Generate(s.path("thief.key"))
	require.NoError(t, err)
	require.NoError(t, keyfile.Write(s.path("carrier.key"), seeded.PrivateKey(loadSeed, 50)))
	require.NoError(t, s.client.LedgerSend(s.ctx, s.Faucet, client.AddressOf(defender), usd, s.Genesis.Game.MinBond)) // it then has one new bond
	require.NoError(t, s.client.LedgerSend(s.ctx, s.Faucet, client.AddressOf(thief), usd, 11*s.Genesis.Game.MinBond))
}
