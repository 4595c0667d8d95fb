package released

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/ops/govern"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// These two releases had the ranked game, whole chunks and edition 0.
func TestOneCommandMovesTheFirstReleasesChainsWithTheirDataWhole(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"0.1.0", "b792e2f"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			was := unpack(t, "testdata/"+name+archiveSuffix, dir)
			c := open(t, dir, devnettest.Binary(t))
			c.wantBlocks(was)
			c.wantStill(was)

			refusal, err := c.try("act", "--all", dir, "--yes")
			require.Error(t, err)
			require.Contains(t, refusal, "no verifier could lock the new bond")
			c.run("act", "--all", dir, "--yes", "--treasury", devnet.FaucetFile)
			c.launch(deploy.Verifier, deploy.Ledger, deploy.Sequencer)
			c.wantUnposted(was)
			c.wantAnswers(was)
			c.wantProofs(was)

			payer := c.key("payer")
			require.Equal(t, api.Refusal_PAUSED, c.submit(payer, 0, client.Transfer(0, usd, 1)).GetRefusal().GetCode())
			exit := c.force("payer", client.Withdraw(addressOf("payee"), usd, withdrawn))
			require.Equal(t, was.Withdrawals, exit.Operations[0].Withdrawal.GetNumber())
			require.Zero(t, c.references(0, "any").RulesEdition)
			c.wantAnOldBatchDefended()
			c.wantPaidThrough(was)
			dispute, err := c.client.Dispute(c.ctx, was.DuelBatch)
			c.check(err)
			require.Equal(t, was.DuelRoot, dispute.Batch.FinalRoot)

			c.until("the books have moved", func(context.Context) bool { return c.references(0, "any").RulesEdition == 1 })
			c.wantEdition1(payer)
			c.wantEdition0sPaymentDoubted()
			c.wantAnswers(was)
		})
	}
}

// try runs this build's command in the cluster's folder.
func (c *cluster) try(args ...string) (string, error) {
	command := exec.CommandContext(c.ctx, devnettest.Binary(c.t), args...)
	command.Dir, command.Env = c.Dir, append(command.Environ(), "QUAYSIDE_NETWORK="+filepath.Join(c.Dir, "network.toml"))
	output, err := command.CombinedOutput()
	return string(output), err
}

func (c *cluster) run(args ...string) {
	c.t.Helper()
	output, err := c.try(args...)
	require.NoError(c.t, err, "%v: %s", args, output)
}

// wantStill has the nodes serve the chain as it is, and say why it goes no further.
func (c *cluster) wantStill(was *memory) {
	c.launch(deploy.Verifier, deploy.Ledger)
	c.wantAnswers(was)
	height := c.height()
	c.until("status names the cause", func(context.Context) bool {
		report, _ := c.try("status") // which fails
		return strings.Contains(report, "move it with `quayside act`")
	})
	for _, node := range c.Of(deploy.Ledger) {
		status, err := apiconnect.NewLedgerServiceClient(c.http, serve.URL(node.Address)).GetStatus(c.ctx, &api.LedgerGetStatusRequest{})
		c.check(err)
		require.Contains(c.t, status.Problem, ledgerclient.AwaitsMove)
		require.LessOrEqual(c.t, status.Height, height+1) // one of them may have lacked the last block
	}
	c.kill(deploy.Ledger, deploy.Verifier)
}

func (c *cluster) force(name string, ops ...client.Op) *api.Transaction {
	c.t.Helper()
	sent, err := c.client.Force(c.ctx, c.Faucet, keyOf(name), c.key(name), ops...)
	c.check(err)
	tx, err := sent.Outcome(c.ctx)
	c.check(err)
	return tx
}

var errBeaten = errors.New("the liar is out")

// wantAnOldBatchDefended lies about the first undecided batch as soon as the notice is over. Package liar needs blocks that are pruned,
// so this one makes its hashes up. With two stakes it splits first, which leaves the step's proof to the verifier.
// A stake that lands behind the verifier's and a block before its twin splits second. It has no proof to give, and loses on the clock.
func (c *cluster) wantAnOldBatchDefended() {
	up, err := ledgerclient.New(c.Genesis, c.Ledger)
	c.check(err)
	defer up.Close()
	state, err := govern.Ledger{Genesis: c.Genesis, Client: up}.State(c.ctx)
	c.check(err)
	g, liar, lie := state.Game(), keyOf("late liar"), merkle.Hash{0xba, 0xd}
	entries := []game.Entry{{Batch: state.Final().Batch + 1, Parent: state.Final().Root, Root: lie}}
	c.check(c.client.LedgerSend(c.ctx, c.Faucet, client.AddressOf(liar), usd, 2*g.Params().MinBond))
	play := func(tx game.Tx) { _ = up.Submit(c.ctx, ledger.Sign(liar, state.SigningID(), &ledger.Play{Tx: tx})) } // only blocks count
	beaten, proved, fates := 0, false, map[game.StakeID]game.Reason{}
	err = up.FollowState(c.ctx, state, func(_ ledgerclient.Block, e *ledger.Effects) error {
		for _, event := range e.Game {
			switch event := event.(type) {
			case game.Backed:
				require.GreaterOrEqual(c.t, event.At, state.BackingFrom())
			case game.DuelStarted:
				fates[event.Duel.Mover().Stake], fates[event.Duel.Splitter().Stake] = game.ByProof, game.ByClock
			case game.Out:
				require.Equal(c.t, []any{game.Key(client.AddressOf(liar)), fates[event.Stake.ID]}, []any{event.Stake.Owner, event.Stake.Out})
				proved = proved || event.Stake.Out == game.ByProof
				beaten++
			}
		}
		if beaten == 2 {
			return errBeaten
		}
		for tag := range uint32(2) {
			play(&game.Back{Tag: tag, Amount: g.Params().MinBond, Entries: entries, Until: state.Height() + 100})
		}
		for _, d := range player.Due(g, game.Key(client.AddressOf(liar))) {
			play(&game.Move{Duel: d.ID, Depth: d.Depth, Hashes: slices.Repeat([]merkle.Hash{lie}, g.Params().Parts)})
		}
		return nil
	})
	require.ErrorIs(c.t, err, errBeaten)
	require.True(c.t, proved, "no step of the old batch was proved")
	require.Zero(c.t, state.Edition())
}

// wantEdition1 uses what the old rules lacked, across a restart.
func (c *cluster) wantEdition1(payer *api.Key) {
	const payee = 0
	t, invoice := c.t, client.Transfer(payee, usd, 7)
	invoice.Reference = frame.NewReference("INV-7")
	c.check(c.WaitReady(c.ctx))
	require.Equal(t, "expired", c.outcome(payer, 1, invoice))
	require.Equal(t, "ok", c.outcome(payer, 1<<20, invoice))

	c.kill(deploy.Ledger, deploy.Sequencer, deploy.Verifier)
	c.start(deploy.Verifier, deploy.Ledger, deploy.Sequencer)
	require.Equal(t, "duplicate_reference", c.outcome(payer, 0, invoice))
	asked := []string{"INV-7"}
	for len(asked) < 1024 {
		asked = append(asked, fmt.Sprintf("%039d", len(asked)))
	}
	found := c.references(payer.Account, asked...)
	require.Len(t, found.Used, 1)
	require.Equal(t, []any{"INV-7", uint64(payee), uint64(7)}, []any{found.Used[0].Reference, found.Used[0].To, found.Used[0].Amount})
	require.Positive(t, found.UpgradedHeight)
	for _, account := range []uint64{payer.Account, payee} {
		require.Equal(t, "INV-7", c.lastLine(account).Reference, "account %d", account)
	}
}
