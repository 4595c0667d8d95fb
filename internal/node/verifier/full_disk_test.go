package verifier

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/disk/disktest"
	"github.com/tidewell/quayside/internal/sys/home"
)

// unarchived starts a verifier whose archive takes nothing, on a disk that the test can fill.
// It returns once several segments wait, with the position that they reach.
func (w *world) unarchived(p *peer) (*disktest.Small, *api.Position) {
	p.config.HistoryMiB, p.config.Archive.Location = 1, archive.DefaultDir
	check(w.t, os.MkdirAll(filepath.Join(p.home, archive.DefaultDir), 0o755))
	check(w.t, os.WriteFile(filepath.Join(p.home, archive.DefaultDir, "history"), nil, 0o600))
	small := disktest.Fillable(w.t, p.home)
	end := p.start().settle(w.trade(20))
	require.Greater(w.t, len(p.segments()), 4)
	return small, end
}

func (p *peer) segments() []string {
	return must(filepath.Glob(filepath.Join(p.home, home.DataDir, "history", "*.meta")))
}

func (p *peer) untilItRecordsNoMore() {
	p.until("it records no more", func(s *status) bool { return strings.Contains(s.HistoryNote, "no more is recorded") })
}

func TestADuelOnAFullDiskCostsNoLastCopy(t *testing.T) { // VE60
	t.Parallel()
	w := newWorld(t, setup{validators: 4, genesis: shortWindow})
	honest := w.challenger()
	small, _ := w.unarchived(honest)
	w.prune(3, 1) // the liar needs the fourth, whose word alone is not enough
	ballast := disk.Ballast(filepath.Join(honest.home, home.DataDir, home.BallastFile))
	w.until("it holds room for a duel", func() bool { return ballast.Bytes() > 0 })
	honest.settle(w.trade(1))
	waiting, batch := honest.segments(), honest.status().SealedBatch+1

	small.Leave(replica.ReserveBytes / 2)
	report := w.attack(liar.WrongHalt, cast.Attack{Batch: batch})
	honest.untilItRecordsNoMore()
	w.trade(2)
	if r := report(); r.Removed != 1 || r.Final != 0 {
		t.Fatalf("%+v", r)
	}
	require.Subset(t, honest.segments(), waiting, "nothing else has those blocks")
	w.until("it has let go of that room", func() bool { return ballast.Bytes() == 0 })
}

func TestAFullDiskCostsNoHistoryThatTheLedgerIsAboutToPrune(t *testing.T) { // VE62
	t.Parallel()
	const outlastsTheTest = 1 << 30
	for name, keepBlocks := range map[string]uint64{"it will prune": outlastsTheTest, "it keeps all": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, setup{genesis: shortWindow})
			w.ledger.Stop(0)
			w.ledger.Nodes[0].Config.KeepBlocks = keepBlocks
			w.ledger.Restart(0)
			w.ledger.AwaitReady(0)
			honest := w.challenger()
			small, _ := w.unarchived(honest)
			ballast := disk.Ballast(filepath.Join(honest.home, home.DataDir, home.BallastFile))
			if keepBlocks != 0 {
				w.until("it holds room for a duel", func() bool { return ballast.Bytes() > 0 })
			}
			waiting, batch := honest.segments(), honest.status().SealedBatch+1

			small.Leave(replica.ReserveBytes / 2)
			report := w.attack(liar.WrongHalt, cast.Attack{Batch: batch})
			w.trade(2)
			if r := report(); r.Removed != 1 || r.Final != 0 {
				t.Fatalf("%+v", r)
			}
			w.until("it holds no room back", func() bool { return ballast.Bytes() == 0 })
			if keepBlocks != 0 {
				require.Subset(t, honest.segments(), waiting, "the ledger will delete those blocks")
			} else {
				w.until("history has given way", func() bool { return !slices.Contains(honest.segments(), waiting[0]) })
			}
		})
	}
}

// Every answer must be that of a node with all history, and a read that needs the gap must be refused.
func TestAVerifierThatRecordsNoMoreServesWhatItHas(t *testing.T) { // VE61
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	ctx, whole, p := t.Context(), w.challenger().start(), w.watcher()
	small, kept := w.unarchived(p)
	small.Leave(replica.ReserveBytes / 2)
	p.untilItRecordsNoMore()
	end := whole.settle(w.trade(2))
	p.reach(end)

	timeOf := func(height uint64) int64 {
		return must(whole.ListBlocks(ctx, &api.ListBlocksRequest{From: height, Limit: 1})).Blocks[0].TimeMs
	}
	middle := must(whole.GetTransaction(ctx, byNumber(kept.Transactions/2))).Transaction
	early, late := timeOf(middle.Height), timeOf(end.Height)
	trade := must(whole.ListTrades(ctx, &api.ListTradesRequest{FromTimeMs: &early, Limit: 1})).Trades[0]
	minutesAgo := timeOf(1) - 120_000
	for name, tc := range map[string]struct {
		request proto.Message
		refused bool
	}{
		"an account":                  {request: &api.GetAccountRequest{Account: middle.Account}},
		"a book":                      {request: &api.GetBookRequest{}},
		"a transaction by id":         {request: byID(middle.Id)},
		"a transaction by number":     {request: byNumber(middle.Number)},
		"one in the gap":              {byNumber(end.Transactions - 1), true},
		"blocks":                      {request: &api.ListBlocksRequest{From: 1, Limit: uint32(kept.Height)}},
		"blocks into the gap":         {&api.ListBlocksRequest{From: 1, Limit: uint32(end.Height)}, true},
		"the latest blocks":           {&api.ListBlocksRequest{}, true},
		"batches":                     {request: &api.ListBatchesRequest{From: 1, Limit: 2}},
		"batches into the gap":        {&api.ListBatchesRequest{From: 1}, true},
		"a dispute":                   {request: &api.GetDisputeRequest{Batch: 1}},
		"trades up to a time":         {request: &api.ListTradesRequest{ToTimeMs: early, Partial: true}},
		"trades before one":           {request: &api.ListTradesRequest{Before: trade.Id}},
		"a page of trades after one":  {request: &api.ListTradesRequest{After: trade.Id, Limit: 1}},
		"trades into the gap":         {&api.ListTradesRequest{After: trade.Id, Limit: 1000}, true},
		"trades up to a time in it":   {&api.ListTradesRequest{ToTimeMs: late}, true},
		"the latest trades":           {&api.ListTradesRequest{}, true},
		"old candles":                 {request: &api.ListCandlesRequest{Interval: "1m", ToTimeMs: minutesAgo}},
		"the latest candles":          {&api.ListCandlesRequest{Interval: "1m"}, true},
		"an order as it was":          {request: &api.GetOrderRequest{Account: trade.Maker, Id: trade.MakerOrder, Before: &kept.Transactions}},
		"an order as it is":           {&api.GetOrderRequest{Account: trade.Maker, Id: trade.MakerOrder}, true},
		"a statement into the gap":    {&api.GetStatementRequest{Account: trade.Maker, Limit: 50_000}, true},
		"one up to a time in the gap": {&api.GetStatementRequest{Account: trade.Maker, Limit: 50_000, ToTimeMs: late}, true},
		"the latest lines":            {&api.GetStatementRequest{Account: trade.Maker, Latest: true}, true},
	} {
		got, err := p.ask(tc.request)
		if tc.refused {
			assert.Equal(t, connect.CodeOutOfRange, connect.CodeOf(err), "%s: %v", name, err)
		} else if want := must(whole.ask(tc.request)); assert.NoError(t, err, name) {
			assert.True(t, proto.Equal(want, got), "%s: want %v\ngot %v", name, want, got)
		}
	}

	var told int
	for account := range uint64(200) {
		for _, request := range []*api.GetStatementRequest{{Account: account, ToTimeMs: early}, {Account: account, Limit: 1}} {
			if got, err := p.ask(request); err != nil { // an asset with no line in what is kept may have come from the opening
				requireCode(t, "out_of_range", err)
			} else {
				require.True(t, proto.Equal(must(whole.ask(request)), got), "%v gave %v", request, got)
				told++
				request.Partial = true // VE64: it must start where its reader can go on to the end
				require.Equal(t, request.ToTimeMs == 0, must(p.GetStatement(ctx, request)).Partial, "%v", request)
			}
		}
	}
	require.Positive(t, told)

	feed := must(p.WatchTransactions(ctx, &api.WatchTransactionsRequest{From: new(uint64(0))}))
	var next uint64
	for feed.Receive() {
		next += uint64(len(feed.Msg().Transactions))
	}
	requireCode(t, "out_of_range", feed.Err())
	require.Equal(t, kept.Transactions, next)
	for _, account := range []*uint64{nil, &trade.Maker} {
		blocks := must(p.WatchBlocks(ctx, &api.WatchBlocksRequest{AfterHeight: new(uint64(0)), UntilHeight: kept.Height, Account: account}))
		for blocks.Receive() {
			next = blocks.Msg().Height
		}
		require.NoError(t, blocks.Err())
		require.Equal(t, kept.Height, next)
	}
}

func TestTickersAndFeedsAreRefusedOnlyWhereTheyNeedTheGap(t *testing.T) { // VE63
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	ctx, whole, p := t.Context(), w.challenger().start(), w.watcher()
	small, kept := w.unarchived(p)
	small.Leave(replica.ReserveBytes / 2)
	p.untilItRecordsNoMore()
	whole.reach(kept)
	account := must(whole.ListTrades(ctx, &api.ListTradesRequest{Limit: 1})).Trades[0].Maker
	// orders reads the account's feed as far as what is kept. Orders end with no transaction, so it leaves those events out.
	orders := func(p *peer) (events []string, rest *connect.ServerStreamForClient[api.WatchOrdersResponse]) {
		feed := must(p.WatchOrders(patiently(t), &api.WatchOrdersRequest{Account: account, From: new(uint64(0))}))
		for next := uint64(0); next < kept.Transactions; next = feed.Msg().Next {
			require.True(t, feed.Receive(), feed.Err())
			for _, e := range feed.Msg().Events {
				if e.Kind != "ended" && e.Transaction < kept.Transactions {
					events = append(events, e.String())
				}
			}
		}
		return events, feed
	}
	wantOrders, _ := orders(whole)
	require.NotEmpty(t, wantOrders)

	// So far the gap has no transaction.
	gotOrders, _ := orders(p)
	require.Equal(t, wantOrders, gotOrders)
	wantTickers := must(whole.ListTickers(ctx, &api.ListTickersRequest{})).Tickers
	gotTickers, err := p.ListTickers(ctx, &api.ListTickersRequest{})
	require.NoError(t, err)
	for market, want := range wantTickers {
		got := gotTickers.Tickers[market]
		require.True(t, want.LastPrice == got.LastPrice && proto.Equal(want.Day, got.Day), "want %v\ngot %v", want, got)
	}
	book := must(p.WatchBook(patiently(t), &api.WatchBookRequest{From: new(uint64(0))}))
	for next := uint64(0); next < kept.Transactions; next = book.Msg().Next {
		require.True(t, book.Receive(), book.Err())
	}
	require.NotEmpty(t, book.Msg().Changes)

	p.reach(w.trade(1))
	gotOrders, rest := orders(p)
	require.Equal(t, wantOrders, gotOrders)
	for rest.Receive() {
		require.Equal(t, kept.Transactions, rest.Msg().Next)
	}
	requireCode(t, "out_of_range", rest.Err())
	for book.Receive() {
		require.Equal(t, kept.Transactions, book.Msg().Next)
	}
	requireCode(t, "out_of_range", book.Err())
	requireCode(t, "out_of_range", second(p.ListTickers(ctx, &api.ListTickersRequest{Partial: true})))
}

func TestAFeedOfBlocksStartsBetweenTwoGaps(t *testing.T) { // VE63
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	w.challenger().start()
	p := w.watcher()
	small, _ := w.unarchived(p)
	w.prune(1, 1) // or the first gap would be refilled
	small.Leave(replica.ReserveBytes / 2)
	p.untilItRecordsNoMore()
	small.Leave(100 * replica.ReserveBytes)
	run := p.until("it records again", func(s *status) bool { return s.HistoryTo.GetHeight() > s.HistoryFrom.GetHeight() })
	small.Leave(replica.ReserveBytes / 2)
	p.until("a second gap", func(s *status) bool { return s.HistoryFrom.GetHeight() > run.HistoryTo.Height })

	last := run.HistoryFrom.Height
	blocks := must(p.WatchBlocks(patiently(t), &api.WatchBlocksRequest{AfterHeight: new(last), UntilHeight: run.HistoryTo.Height}))
	for blocks.Receive() {
		last = blocks.Msg().Height
	}
	require.NoError(t, blocks.Err())
	require.Equal(t, run.HistoryTo.Height, last)
}

// ask returns a read's answer, without what depends on the node or on when it was asked.
func (p *peer) ask(request proto.Message) (proto.Message, error) {
	method := strings.TrimSuffix(string(request.ProtoReflect().Descriptor().Name()), "Request")
	results := reflect.ValueOf(p.VerifierServiceClient).MethodByName(method).Call([]reflect.Value{reflect.ValueOf(p.w.t.Context()), reflect.ValueOf(request)})
	if err, failed := reflect.TypeAssert[error](results[1]); failed {
		return nil, err
	}
	answer := results[0].Interface().(proto.Message).ProtoReflect()
	for _, name := range []protoreflect.Name{"position", "freshness", "time_ms", "final_batch"} {
		if field := answer.Descriptor().Fields().ByName(name); field != nil {
			answer.Clear(field)
		}
	}
	if list, ok := answer.Interface().(*api.ListBlocksResponse); ok {
		for _, block := range list.Blocks {
			block.LagBlocks, block.ReplayMs = 0, 0
		}
	}
	return answer.Interface(), nil
}
