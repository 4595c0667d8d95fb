package released

import (
	"context"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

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
		return s.Status != api.Receipt_UNKNOWN && (s.GetRefusal().GetRetryAfterMs() == 0 || s.GetRefusal().GetCode() == api.Refusal_PAUSED)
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
