package released

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// The first release's homes run edition 0 of the rules until a decree moves them on.
func TestAChainOfEdition0IsUpgraded(t *testing.T) {
	t.Parallel()
	dir, binary := t.TempDir(), devnettest.Binary(t)
	unpack(t, "testdata/0.1.0"+archiveSuffix, dir)
	c := open(t, dir, binary)
	c.start(deploy.Verifier, deploy.Ledger, deploy.Sequencer)
	c.decreeUpgrade(dir, binary)

	const payee = 0
	invoice := client.Transfer(payee, usd, 7)
	invoice.Reference = frame.NewReference("INV-7")
	payer := c.key("payer")
	refusal := c.submit(payer, 0, invoice).GetRefusal()
	require.Equal(t, api.Refusal_OLD_RULES, refusal.GetCode(), refusal.GetMessage())
	require.Equal(t, api.Refusal_OLD_RULES, c.submit(payer, 1<<20, client.Transfer(payee, usd, 7)).GetRefusal().GetCode())
	require.Zero(t, c.references(payer.Account, "INV-7").RulesEdition)
	bid := client.Op{Kind: frame.PlaceOrder, Market: laxUSD, Side: frame.Buy, OrderID: 901, Price: 1, Lots: 1}
	require.Equal(t, "ok", c.outcome(payer, 0, bid))

	c.until("the new rules are in force", func(context.Context) bool { return c.sequencerStatus().RulesEdition == 1 })
	hit := client.Op{Kind: frame.PlaceOrder, Market: laxUSD, Side: frame.Buy, OrderID: 902, Price: 10_000, Lots: 1}
	require.Equal(t, "reopening", c.outcome(payer, 0, hit))
	require.Equal(t, "ok", c.outcome(payer, 0, client.Cancel(laxUSD, bid.OrderID)))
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
	chain, err := c.verifier().GetChain(c.ctx, &api.GetChainRequest{})
	require.NoError(t, err)
	require.Equal(t, machine.ImageHash().String(), chain.ImageHash)
	for _, account := range []uint64{payer.Account, payee} {
		require.Equal(t, "INV-7", c.lastLine(account).Reference, "account %d", account)
	}
	c.until("orders trade again", func(context.Context) bool { return c.outcome(payer, 0, hit) != "reopening" })
}

func (c *cluster) decreeUpgrade(dir, binary string) {
	const votingBlocks = 100
	run := func(args ...string) {
		command := exec.CommandContext(c.ctx, binary, args...)
		command.Dir = dir
		output, err := command.CombinedOutput()
		require.NoError(c.t, err, "%v: %s", args, output)
	}
	network := "--network=" + filepath.Join(dir, "network.toml")
	run("decree", "upgrade", "upgrade.json", network, "--at", fmt.Sprint(c.sequencerStatus().LedgerHeight+2*c.Genesis.Game.Window+votingBlocks))
	for _, node := range c.Of(deploy.Ledger) {
		run("decree", "vote", "upgrade.json", "--home", node.Home)
	}
	run("decree", "send", "upgrade.json", network)
}

func (c *cluster) verifier() apiconnect.VerifierServiceClient {
	return apiconnect.NewVerifierServiceClient(c.http, serve.URL(c.Verifiers[0]))
}

func (c *cluster) key(name string) *api.Key {
	found, err := c.verifier().FindKeys(c.ctx, &api.FindKeysRequest{PublicKey: addressOf(name).String()})
	c.check(err)
	require.NotEmpty(c.t, found.Keys)
	return found.Keys[0]
}

func (c *cluster) references(account uint64, texts ...string) *api.FindReferencesResponse {
	found, err := c.verifier().FindReferences(c.ctx, &api.FindReferencesRequest{Account: account, References: texts})
	c.check(err)
	return found
}

func (c *cluster) lastLine(account uint64) (last *api.StatementLine) {
	for page, err := range c.client.Statement(c.ctx, account, nil) {
		c.check(err)
		for _, line := range page.Lines {
			last = line
		}
	}
	return last
}

// sent is a receipt, and the id of its transaction.
type sent struct {
	*api.Receipt
	id string
}

// submit signs by hand, so that no guard of the client stands between the test and the nodes.
func (c *cluster) submit(payer *api.Key, lastBlock uint64, op client.Op) (s sent) {
	sequencer, chain := apiconnect.NewSequencerServiceClient(c.http, serve.URL(c.Sequencers[0])), c.Genesis.ID()
	var tx []byte
	c.until("a sequencer gives the next number", func(ctx context.Context) bool {
		next, err := sequencer.NextSequence(ctx, &api.NextSequenceRequest{Keys: []uint64{payer.Index}})
		if err == nil {
			tx = frame.SignExpiring(keyOf("payer"), chain, frame.DomainSequenced, payer.Index, next.Sequences[0], lastBlock, []client.Op{op})
		}
		return err == nil
	})
	s.id = frame.ID(chain, frame.DomainSequenced, tx[:len(tx)-frame.SignatureSize]).String()
	c.until("a sequencer answers", func(ctx context.Context) bool {
		response, err := sequencer.Submit(ctx, &api.SubmitRequest{ChainId: chain[:], Transactions: [][]byte{tx}})
		if err != nil {
			return false
		}
		s.Receipt = response.Receipts[0]
		return s.Status != api.Receipt_UNKNOWN && s.GetRefusal().GetRetryAfterMs() == 0
	})
	return s
}

func (c *cluster) outcome(payer *api.Key, lastBlock uint64, op client.Op) string {
	s := c.submit(payer, lastBlock, op)
	require.Nil(c.t, s.Refusal)
	var tx *api.Transaction
	c.until("it is posted", func(ctx context.Context) bool {
		found, err := c.client.Transaction(ctx, s.id)
		tx = found.GetTransaction()
		return err == nil
	})
	require.Equal(c.t, lastBlock, tx.LastBlock)
	require.Equal(c.t, op.Reference.String(), tx.Operations[0].Reference)
	return tx.Operations[0].Outcome
}
