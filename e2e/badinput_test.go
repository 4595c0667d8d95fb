package e2e

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

func TestBadInputMovesNoMoney(t *testing.T) {
	t.Parallel()
	e := start(t, devnet.Options{})
	ann, bob := e.join("ann", usd, 1000), e.join("bob", usd, 1000)
	_, err := ann.Do(e.ctx, client.Transfer(bob.Account, usd, 100))
	e.check(err)

	e.refuseBadTransactions(ann, bob)
	for outcome, op := range map[string]client.Op{
		"overflow":           client.Place(client.Order{Market: laxUSD, Side: client.Buy, Price: math.MaxUint32, Lots: math.MaxUint64}),
		"insufficient_funds": client.Transfer(bob.Account, usd, math.MaxUint64),
		"no_such_account":    client.Transfer(999, usd, 1),
	} {
		if tx, err := ann.Do(e.ctx, op); tx == nil || tx.Operations[0].Outcome != outcome {
			t.Errorf("want the outcome %q, got %v", outcome, err)
		}
	}
	e.postGarbage(ann, bob)

	_, err = bob.Do(e.ctx, client.Transfer(ann.Account, usd, 1))
	e.check(err)
	e.wantBalance(ann.Account, usd, 901)
	e.wantBalance(bob.Account, usd, 1099)
}

func (e *exchange) refuseBadTransactions(ann, bob *client.Signer) {
	id := e.Genesis().ID()
	pay := func(signer string, chain frame.ChainID, sequence, amount uint64) []byte {
		return frame.Sign(keyOf(signer), chain, frame.DomainSequenced, ann.Key, sequence, []client.Op{client.Transfer(bob.Account, usd, amount)})
	}
	node := apiconnect.NewSequencerServiceClient(serve.NewClient(), serve.URL(e.cluster.Sequencers[0]))
	for name, c := range map[string]struct {
		tx      []byte
		refusal api.Refusal_Code
	}{
		"another's signature":     {pay("bob", id, 1, 5), api.Refusal_BAD_SIGNATURE},
		"signed for other chains": {pay("ann", frame.ChainID{1}, 1, 5), api.Refusal_BAD_SIGNATURE}, // fault E3
		"a gap":                   {pay("ann", id, 7, 5), api.Refusal_SEQUENCE_GAP},
		"noise":                   {[]byte("pay me"), api.Refusal_MALFORMED},
		"an oversized one":        {bytes.Repeat([]byte{1}, frame.MaxTxSize+1), api.Refusal_MALFORMED},
		"a replay":                {pay("ann", id, 0, 100), 0},
		"a spent number":          {pay("ann", id, 0, 5), 0},
	} {
		var receipt *api.Receipt
		e.until("the sequencer has answered "+name, func() bool {
			response, err := node.Submit(e.ctx, &api.SubmitRequest{ChainId: id[:], Transactions: [][]byte{c.tx}})
			e.check(err)
			receipt = response.Receipts[0]
			return receipt.Status != api.Receipt_UNKNOWN && receipt.Refusal.GetCode() != api.Refusal_UNAVAILABLE
		})
		if receipt.Refusal.GetCode() != c.refusal || c.refusal == api.Refusal_SEQUENCE_GAP && receipt.Refusal.ExpectedSequence != 1 {
			e.t.Errorf("%s: got %v, want %v", name, receipt, c.refusal)
		}
	}
	_, err := node.Submit(e.ctx, &api.SubmitRequest{ChainId: id[:], Transactions: [][]byte{make([]byte, 2<<20)}})
	if connect.CodeOf(err) != connect.CodeResourceExhausted {
		e.t.Errorf("a request of 2 MiB: %v", err)
	}
}

// postGarbage uses the operator's key behind the sequencers' backs (fault V4).
func (e *exchange) postGarbage(ann, bob *client.Signer) {
	operator, err := e.cluster.Operator()
	e.check(err)
	up, err := ledgerclient.New(e.Genesis(), e.cluster.Ledger)
	e.check(err)
	defer up.Close()
	id := e.Genesis().ID()

	noise := make([]byte, 3000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	forged := frame.Sign(operator, id, frame.DomainSequenced, bob.Key, 0, []client.Op{client.Transfer(ann.Account, usd, 500)})
	frames := [][]byte{
		append(frame.Header{Length: uint16(len(noise)), Signatures: 9, Work: 9}.Append(nil), noise...),
		frame.AppendFrame(nil, [][]byte{forged}, frame.S(forged), 10),
	}
	before, err := e.Account(e.ctx, ann.Account)
	e.check(err)
	e.until("the garbage is posted", func() bool {
		if cursors, err := up.Cursors(e.ctx); err == nil {
			_ = up.Submit(e.ctx, ledger.Sign(operator, id, &ledger.Chunk{Number: cursors.NextChunk, Prev: merkle.Hash(cursors.LastChunkHash), Frames: frames}))
		}
		now, err := e.Account(e.ctx, ann.Account)
		e.check(err)
		return now.Position.Transactions > before.Position.Transactions
	})
}
