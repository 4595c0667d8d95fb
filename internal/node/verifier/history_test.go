package verifier

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

func byID(id string) *api.GetTransactionRequest {
	return &api.GetTransactionRequest{By: &api.GetTransactionRequest_Id{Id: id}}
}

func TestShortHistoryNeverPassesForNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	ctx, source := t.Context(), w.challenger().start()
	payment := w.traffic.Frame(1)
	w.post(payment)
	source.settle(w.trade(8))
	must(source.ProveBalance(ctx, &api.ProveBalanceRequest{}))
	first, next := must(source.GetTransaction(ctx, byNumber(0))).Transaction, must(source.GetTransaction(ctx, byNumber(1))).Transaction

	p := w.watcher()
	p.config.Snapshot = []string{source.config.Listen}
	refill := p.gateAt("refill")
	refill.shut(t)
	p.start().reach(w.post(payment)) // a second copy, which changes nothing
	start := p.status().HistoryFrom
	require.Positive(t, start.Transactions)

	requireCode(t, "out_of_range", second(p.GetTransaction(ctx, byID(first.Id))))
	requireCode(t, "out_of_range", second(p.GetTransaction(ctx, byID(next.Id))))
	requireCode(t, "out_of_range", second(p.GetStatement(ctx, &api.GetStatementRequest{Account: first.Account})))
	requireCode(t, "out_of_range", second(p.GetStatement(ctx, &api.GetStatementRequest{Account: first.Account, Latest: true})))
	requireCode(t, "out_of_range", second(p.ListTrades(ctx, &api.ListTradesRequest{})))
	requireCode(t, "out_of_range", second(p.ListBatches(ctx, &api.ListBatchesRequest{From: 1})))
	requireCode(t, "out_of_range", second(p.ListBatches(ctx, &api.ListBatchesRequest{Disputed: true})))

	recent := byID(next.Id)
	recent.AfterHeight = start.Height
	requireCode(t, "not_found", second(p.GetTransaction(ctx, recent)))
	short := must(p.GetStatement(ctx, &api.GetStatementRequest{Account: first.Account, Partial: true}))
	require.True(t, short.Partial)
	require.Equal(t, start.Transactions, short.From)
	require.False(t, must(source.GetStatement(ctx, &api.GetStatementRequest{Account: first.Account, Partial: true})).Partial)
	require.Contains(t, p.status().HistoryNote, fmt.Sprint("starts at block ", start.Height+1))
	require.NotEmpty(t, p.status().Alerts)

	end := source.settle(w.trade(2))
	refill.open()
	requireWhole(t, source, p, end)
	require.Equal(t, api.Effect_EFFECT_APPLIED, must(p.GetTransaction(ctx, byID(first.Id))).Transaction.Effect)
}

func TestShortHistoryDoesNotDenyADatedTransaction(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	source := w.challenger().start()
	signed := frame.Sign(w.people.PrivateKey(maker), w.signingID, frame.DomainForced, maker, frame.Dated+1, []frame.Op{{Kind: frame.CancelAll}})
	w.land(ledger.Sign(validatortest.Key("rich"), w.signingID, &ledger.Inbox{Forced: [][]byte{signed}}))
	dated := func(date uint64) *api.GetTransactionRequest {
		return &api.GetTransactionRequest{By: &api.GetTransactionRequest_KeySequence{KeySequence: &api.KeySequence{Key: maker, Sequence: frame.Dated + date, Forced: true}}}
	}
	source.settle(w.trade(2))
	must(source.GetTransaction(t.Context(), dated(1)))
	must(source.ProveBalance(t.Context(), &api.ProveBalanceRequest{}))

	p := w.watcher()
	p.config.Snapshot = []string{source.config.Listen}
	p.gateAt("refill").shut(t)
	p.start()
	requireCode(t, "out_of_range", second(p.GetTransaction(t.Context(), dated(1))))
	requireCode(t, "not_found", second(p.GetTransaction(t.Context(), dated(2))))
}

// requireWhole waits until p has all of history, and checks that it tells it as the reference does.
func requireWhole(t *testing.T, reference, p *peer, end *api.Position) {
	t.Helper()
	p.until("history is whole", func(s *status) bool {
		return s.NotReady == "" && s.HistoryTo.Height >= end.Height && s.HistoryFrom.Height == 0 && s.HistoryNote == ""
	})
	requireSame(t, reference, p, end)
	var answers [2][]proto.Message
	signingID := must(reference.GetChain(t.Context(), new(api.GetChainRequest))).SigningId
	batches := batchesAtOneHeight(t, reference, p, &api.ListBatchesRequest{From: 1})
	for i, p := range []*peer{reference, p} {
		for number := uint64(0); number < end.Transactions; number += 97 {
			request := byNumber(number)
			request.SigningId = signingID
			tx := must(p.GetTransaction(t.Context(), request)).Transaction
			answers[i] = append(answers[i], tx, must(p.GetTransaction(t.Context(), byID(tx.Id))).Transaction)
		}
		for _, candle := range must(p.ListCandles(t.Context(), &api.ListCandlesRequest{Interval: "1m"})).Candles {
			answers[i] = append(answers[i], candle)
		}
		for _, trade := range must(p.ListTrades(t.Context(), &api.ListTradesRequest{Limit: 5})).Trades {
			answers[i] = append(answers[i], trade, must(p.GetOrder(t.Context(), &api.GetOrderRequest{Account: trade.Maker, Id: trade.MakerOrder})).Order)
		}
		for _, batch := range batches[i] {
			answers[i] = append(answers[i], batch)
		}
		for _, block := range must(p.ListBlocks(t.Context(), &api.ListBlocksRequest{From: 1, Limit: uint32(end.Height)})).Blocks {
			block.LagBlocks, block.ReplayMs = 0, 0
			answers[i] = append(answers[i], block)
		}
	}
	require.Len(t, answers[1], len(answers[0]))
	for i := range answers[0] {
		require.True(t, proto.Equal(answers[0][i], answers[1][i]), "want %v\ngot %v", answers[0][i], answers[1][i])
	}
}

// batchesAtOneHeight returns two nodes' lists as of the same block. The ledger goes on while they are asked, and a
// list changes with it: a batch is sealed, and blocks_to_final counts down. A list also runs ahead of replay, so each
// node must have replayed that block before it is asked. Only positions decide whether to ask again, never the lists.
func batchesAtOneHeight(t *testing.T, reference, p *peer, request *api.ListBatchesRequest) (batches [2][]*api.Batch) {
	t.Helper()
	p.w.until("both nodes list their batches at one height", func() bool {
		var heights []uint64
		for i, p := range []*peer{reference, p} {
			replayed := p.status().Position.GetHeight()
			list := must(p.ListBatches(t.Context(), request))
			heights, batches[i] = append(heights, replayed, list.Position.Height), list.Batches
		}
		return slices.Min(heights) == slices.Max(heights)
	})
	return batches
}

// readEverything looks up every 31st transaction in each way. It may be refused, but never told "not found".
func readEverything(t *testing.T, p *peer, end *api.Position) (err error) {
	t.Helper()
	for number := uint64(0); number < end.Transactions && err == nil; number += 31 {
		var got *api.GetTransactionResponse
		if got, err = p.GetTransaction(t.Context(), byNumber(number)); err == nil {
			by := &api.GetTransactionRequest_KeySequence{KeySequence: &api.KeySequence{Key: got.Transaction.Key, Sequence: got.Transaction.Sequence}}
			err = cmp.Or(second(p.GetTransaction(t.Context(), byID(got.Transaction.Id))),
				second(p.GetTransaction(t.Context(), &api.GetTransactionRequest{By: by})),
				second(p.GetStatement(t.Context(), &api.GetStatementRequest{Account: number % 200, Limit: 1})))
		}
	}
	require.NotEqual(t, connect.CodeNotFound, connect.CodeOf(err), err)
	return err
}

func TestDamageToAnyFileIsMended(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	reference, p := w.challenger().start(), w.watcher()
	p.config.HistoryMiB = 8
	end := p.start().settle(w.trade(30))
	reference.reach(end)
	p.stop()

	damaged := map[string]*peer{}
	for _, pattern := range []string{
		"checkpoint-*", "history/chain", "history/00000000.meta", "history/00000000.log", "history/00000000.index", "history/*.log",
		"replay/first", "replay/images/*", "replay/*/*.batch", "replay/*/*.journal",
	} {
		twin := w.watcher()
		twin.config.HistoryMiB = p.config.HistoryMiB
		check(t, os.CopyFS(filepath.Join(twin.home, "data"), os.DirFS(filepath.Join(p.home, "data"))))
		damage(t, filepath.Join(twin.home, "data", pattern))
		damaged[pattern] = twin.launch()
	}
	for pattern, twin := range damaged {
		w.until("it has mended "+pattern, func() bool {
			twin.status() // which fails the test if the node has stopped
			return readEverything(t, twin, end) == nil
		})
		requireWhole(t, reference, twin, end)
		twin.stop()
	}
}

func damage(t *testing.T, pattern string) {
	t.Helper()
	paths := must(filepath.Glob(pattern))
	require.NotEmpty(t, paths, pattern)
	for _, path := range paths {
		content := must(os.ReadFile(path))
		content[len(content)/2] ^= 1
		check(t, os.WriteFile(path, content, 0o600))
	}
}
