package history

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/sys/disk/disktest"
)

// Package verifier's tests check the answers through the API, against the state.

var testChain = frame.ChainID{7}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// source runs a population's traffic, and hands out the blocks.
type source struct {
	host    *exchange.Host
	traffic *workload.Generator
	at      Position
}

func newSource(accounts int, mix workload.Mix) *source {
	people, store := workload.NewPopulation(1, accounts), state.New()
	must(exchange.Open(store, workload.Setup(), people.Opening()))
	return &source{host: exchange.NewHost(store), traffic: must(people.NewGenerator(workload.Config{Chain: testChain, Mix: mix}))}
}

func (s *source) block(frames int) *Block {
	b := &Block{Results: new(exchange.Recorder), Batch: 1, Summary: &api.BlockSummary{}}
	s.host.Recorder = b.Results
	for i := range frames {
		b.Frames = append(b.Frames, frame.Placed{First: i == 0, Bytes: s.traffic.Frame(100)})
		s.host.Apply(b.Frames[i], true)
	}
	s.place(b)
	return b
}

// place makes b the next block.
func (s *source) place(b *Block) {
	count := len(b.Results.Txs)
	b.Summary = &api.BlockSummary{Height: s.at.Height + 1, FirstTransaction: s.at.Transactions, Transactions: uint32(count)}
	s.at = Position{Height: s.at.Height + 1, Transactions: s.at.Transactions + uint64(count)}
}

func open(t testing.TB, budget int64) *Store {
	store := must(Open(t.TempDir(), testChain, budget, Position{}))
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func add(t testing.TB, store *Store, b *Block) {
	t.Helper()
	if err := store.Append(b); err != nil {
		t.Fatal(err)
	}
}

func TestPagesHoldExactlyWhatWasRecorded(t *testing.T) {
	store, b := open(t, 1<<30), newSource(100, workload.Exchange).block(700)
	add(t, store, b)
	add(t, store, b) // as after a restart
	txs, events := b.Results.Txs, b.Results.Events
	for p, err := range pages(store.View().Scan(0)) {
		if err != nil {
			t.Fatal(err)
		}
		for i := range p.txs {
			got, want := &p.txs[i], txs[0]
			if got.key != want.Key || got.sequence != want.Sequence || got.account != want.Account || len(p.eventsOf(got)) != want.Events {
				t.Fatalf("%+v, want %+v", got, want)
			}
			txs = txs[1:]
		}
		for _, got := range p.events {
			if got.Event != events[0] {
				t.Fatalf("%+v, want %+v", got.Event, events[0])
			}
			events = events[1:]
		}
	}
	if len(txs)+len(events) > 0 {
		t.Errorf("%d transactions and %d events are missing", len(txs), len(events))
	}
}

func TestABlockThatIsLeftOutBecomesAGap(t *testing.T) {
	store, s := open(t, 1<<30), newSource(100, workload.Transfers)
	s.block(1)
	missed := s.at
	add(t, store, s.block(1))
	require.Equal(t, missed, store.View().Start())
	require.Equal(t, []Gap{{To: missed}}, store.Gaps())
}

func TestAStoreWhoseFilesFailDeniesNothingAndComesBack(t *testing.T) {
	dir, s := t.TempDir(), newSource(100, workload.Transfers)
	device := disktest.Mount(t, dir)
	store := must(Open(dir, testChain, 1<<30, Position{}))
	defer store.Close()
	add(t, store, s.block(1))
	require.NoError(t, store.Sync())
	kept := s.at

	device.PowerOff()
	for range 2 * retryBlocks {
		require.ErrorIs(t, store.Append(s.block(1)), disktest.ErrOff)
		require.Equal(t, s.at, store.View().Start())
		require.Equal(t, s.at, store.View().End())
		_, err := store.View().ByNumber(0)
		require.ErrorIs(t, err, ErrDropped)
	}
	require.ErrorIs(t, store.Failure(), disktest.ErrOff)

	device.PowerOn(rand.New(rand.NewPCG(1, 1)))
	missed := s.at
	add(t, store, s.block(1))
	require.NoError(t, store.Failure())
	require.Equal(t, []Gap{{From: kept, To: missed}}, store.Gaps())
}

// Once the oldest history is gone, a statement opens with the balances of its own first line.
func TestStatementAddsUpAfterOldHistoryIsDropped(t *testing.T) {
	store, s := open(t, 256<<10), newSource(20, workload.Exchange)
	owned := map[uint64]exchange.Account{}
	for range 100 {
		owned[s.at.Transactions], _ = exchange.NewView(s.host.State).Account(3)
		add(t, store, s.block(2))
	}
	view := store.View()
	now, _ := exchange.NewView(s.host.State).Account(3)
	holdings, from := Holdings{Account: 3, At: s.at.Transactions, Amounts: make([]uint64, exchange.MaxAssets)}, view.Start().Transactions
	for _, b := range now.Balances {
		holdings.Amounts[b.Asset] = b.Total()
	}
	statement := must(view.Statement(holdings, from, 1<<30))
	sums := map[uint32]uint64{}
	for _, a := range statement.Opening {
		if sums[a.Asset] = a.Amount; a.Amount != owned[from].Balance(uint16(a.Asset)).Total() {
			t.Errorf("it opens with %v, and the account had %v", a, owned[from])
		}
	}
	for _, line := range statement.Lines {
		sums[line.Asset] += line.Credit - line.Debit
	}
	for asset, want := range holdings.Amounts {
		if sums[uint32(asset)] != want {
			t.Errorf("asset %d adds up to %d, want %d", asset, sums[uint32(asset)], want)
		}
	}
	if _, err := view.Statement(holdings, 0, 10); from == 0 || len(statement.Lines) == 0 || err != ErrDropped { //nolint:errorlint // it is not wrapped
		t.Errorf("history starts at %d with %d lines, and a statement from 0 gives %v", from, len(statement.Lines), err)
	}
}

func FuzzPage(f *testing.F) {
	records, _ := new(blockEncoder).pages(newSource(10, workload.Exchange).block(1))
	for _, r := range records {
		f.Add(r.Payload, r.Count)
	}
	f.Add(pageOf([]byte{0}, exchange.Event{Kind: exchange.Cancelled}).Payload, uint32(1)) // FZ1
	f.Add(pageOf(nil, exchange.Event{Kind: exchange.Withdrew}).Payload, uint32(1))
	f.Fuzz(func(t *testing.T, payload []byte, count uint32) {
		x := indexer{chain: testChain}
		terms, err := x.terms(nil, &segmentlog.Record{Kind: pageRecord, Count: count, Payload: payload})
		if err != nil {
			return
		}
		readAll(t, &x.page)
		for _, term := range terms {
			if term>>segmentlog.TermBits != 0 {
				t.Errorf("term %x is too wide", term)
			}
		}
	})
}

// readAll calls each reader of a page, and indexes as their callers do.
func readAll(t *testing.T, p *page) {
	p.appendFacts(nil, nil)
	for i := range p.txs {
		p.transaction(testChain, i)
		for _, e := range p.orderEvents(i) {
			status := api.GetOrderResponse{Order: new(api.Order)}
			for _, step := range p.orderSteps(i, OrderName{e.Account, uint16(e.Market), e.OrderId}) {
				step.applyTo(&status)
			}
		}
	}
	var last decodedTx
	for i := range p.events {
		v := &p.events[i]
		require.Same(t, &p.eventsOf(&p.txs[v.tx])[0], &p.eventsFrom(p.number(v))[0])
		switch v.Kind {
		case exchange.Credited, exchange.Debited:
			p.line(testChain, v, &last)
		case exchange.Filled:
			p.trade(p.events[i:])
			candleOf(&v.Event)
		case exchange.Withdrew:
			require.NotNil(t, p.transaction(testChain, v.tx).Operations[v.Op].Withdrawal)
		}
	}
}

// BenchmarkHistory appends blocks of 80,000 transactions among 3 million
// accounts, with a sync after each batch's worth, and then reads them.
func BenchmarkHistory(b *testing.B) {
	for _, mix := range []workload.Mix{workload.Transfers, workload.Exchange} {
		store, s := open(b, 16<<30), newSource(3_000_000, mix)
		blocks := make([]*Block, 30)
		for i := range blocks {
			blocks[i] = s.block(800)
		}
		s.at = Position{}
		b.Run(string(mix)+"/append", func(b *testing.B) {
			for b.Loop() {
				for _, block := range blocks {
					s.place(block)
					if add(b, store, block); s.at.Height%15 == 0 && store.Sync() != nil {
						b.Fatal("cannot sync")
					}
				}
			}
			b.ReportMetric(float64(s.at.Transactions)/b.Elapsed().Seconds(), "tx/s")
			b.ReportMetric(float64(store.View().Bytes())/float64(s.at.Transactions), "B/tx")
		})
		view := store.View()
		b.Run(string(mix)+"/find", func(b *testing.B) {
			for b.Loop() {
				var id merkle.Hash
				_ = id.UnmarshalText([]byte(must(view.ByNumber(rand.Uint64N(s.at.Transactions))).Id))
				must(view.ByID(id))
			}
		})
		b.Run(string(mix)+"/outcomes", func(b *testing.B) {
			for b.Loop() {
				for next := uint64(0); next < s.at.Transactions; {
					next = must(view.Outcomes(next, false)).Next
				}
			}
			b.ReportMetric(float64(s.at.Transactions)*float64(b.N)/b.Elapsed().Seconds(), "tx/s")
		})
	}
}
