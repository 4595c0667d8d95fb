package preview

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// group is some nodes' previews of one log.
type group struct {
	people    *workload.Population
	nodes     []*Preview
	generator *workload.Generator
	ticket    uint64
}

func newGroup(t testing.TB, nodes, accounts int) *group {
	g := &group{people: workload.NewPopulation(1, accounts), ticket: 1}
	for range nodes {
		store, p := state.New(), new(Preview)
		_, err := exchange.Open(store, workload.Setup(), g.people.Opening())
		require.NoError(t, err)
		p.run = &run{Runner: posted.NewRunner(store), feed: &p.Feed}
		p.Feed.reset(1, 7, 0, 0)
		g.nodes = append(g.nodes, p)
	}
	var err error
	g.generator, err = g.people.NewGenerator(workload.Config{Mix: workload.Exchange, Edition: workload.Setup().Edition})
	require.NoError(t, err)
	return g
}

func (g *group) trade(txs int) {
	step := backlog.Step{Ticket: g.ticket, Frame: g.generator.Frame(txs)}
	for _, p := range g.nodes {
		p.Feed.publish(p.run.take([]backlog.Step{step}, new(posted.Head))[0])
	}
	g.ticket += uint64(txs)
}

// mirror keeps what a reader has been told.
type mirror struct {
	*Accounts
	failure  error
	at       *api.Bookmark
	reasons  map[string]int
	events   []string
	orders   map[[3]uint64]uint64
	balances map[[2]uint64][2]uint64
}

func openMirror(t testing.TB, p *Preview, accounts uint64, after *api.Bookmark) *mirror {
	m := &mirror{reasons: map[string]int{}, orders: map[[3]uint64]uint64{}, balances: map[[2]uint64][2]uint64{}}
	var leave func()
	m.Accounts, leave = p.OpenAccounts(func(err error) { m.failure = err })
	t.Cleanup(leave)
	for account := range accounts {
		require.NoError(t, m.Ask(&api.WatchAccountsRequest{Watch: []*api.AccountWatch{{Id: account, Account: account, After: after}}}))
	}
	return m
}

// read takes all that there is, without the rests between snapshots.
func (m *mirror) read() (told bool) {
	for ; ; told = true {
		m.restEnds = time.Time{}
		message := m.Next()
		if message == nil {
			return told
		}
		m.at = message.Bookmark
		for _, news := range append(message.Changes, message.Snapshots...) {
			m.take(news)
		}
	}
}

func (m *mirror) take(news *api.AccountNews) {
	m.reasons[news.Reason]++
	for _, o := range news.Orders {
		m.orders[[3]uint64{news.Account, uint64(o.Market), uint64(o.Id)}] = o.Lots
	}
	for _, e := range news.Events {
		m.events = append(m.events, fmt.Sprint(e.Account, e.Market, e.OrderId, e.Kind, e.Lots, e.Incoming))
		switch name := [3]uint64{e.Account, uint64(e.Market), uint64(e.OrderId)}; {
		case news.Reason != "" || e.Incoming:
		case e.Kind == "rested":
			m.orders[name] = e.Lots
		case m.orders[name] == e.Lots:
			delete(m.orders, name)
		default:
			m.orders[name] -= e.Lots
		}
	}
	for _, b := range news.Balances {
		name := [2]uint64{news.Account, uint64(b.Asset)}
		if m.balances[name] = [2]uint64{b.Available, b.Held}; b.Available+b.Held == 0 {
			delete(m.balances, name)
		}
	}
}

func (m *mirror) requireTrue(t *testing.T, accounts uint64) {
	t.Helper()
	view, orders, balances := exchange.NewView(m.p.run.Store), map[[3]uint64]uint64{}, map[[2]uint64][2]uint64{}
	for number := range accounts {
		account, _ := view.Account(number)
		for _, b := range account.Balances {
			balances[[2]uint64{number, uint64(b.Asset)}] = [2]uint64{b.Available, b.Held}
		}
		for _, o := range view.Orders(number, frame.AllMarkets) {
			orders[[3]uint64{number, uint64(o.Market), uint64(o.ID)}] = o.Lots
		}
	}
	require.NoError(t, m.failure)
	require.NotEmpty(t, orders)
	require.Equal(t, orders, m.orders)
	require.Equal(t, balances, m.balances)
}

const watchedAccounts = 60

func TestAccountsThatAreToldWhileTradingGoesOnAreAsTheStateHasThem(t *testing.T) {
	g := newGroup(t, 1, 2*watchedAccounts)
	g.trade(50)
	m := openMirror(t, g.nodes[0], watchedAccounts, nil)
	for round := range 40 {
		for range 1 + round%3 {
			g.trade(50)
		}
		m.read()
		m.requireTrue(t, watchedAccounts)
	}
	require.Equal(t, watchedAccounts, m.reasons["subscribed"])
	require.Contains(t, fmt.Sprint(m.events), "filled")
}

func TestABookmarkResumesOnAnotherNodeWithNoGapOrRepeat(t *testing.T) {
	g := newGroup(t, 2, 2*watchedAccounts)
	steady, first := openMirror(t, g.nodes[1], watchedAccounts, nil), openMirror(t, g.nodes[0], watchedAccounts, nil)
	for range 5 {
		steady.read()
		first.read()
		g.trade(50)
	}
	g.trade(50)
	second := openMirror(t, g.nodes[1], watchedAccounts, first.at)
	second.read()
	g.trade(50)
	second.read()
	steady.read()
	second.requireTrue(t, watchedAccounts)
	require.Equal(t, watchedAccounts, second.reasons["resumed"])
	require.ElementsMatch(t, steady.events, append(first.events, second.events...))
}

func TestABookmarkThatCannotBeHonouredGivesAResetAndTheTruth(t *testing.T) {
	for name, spoil := range map[string]func(*group, *api.Bookmark){
		"another log":       func(_ *group, b *api.Bookmark) { b.LogId++ },
		"run for no reader": func(g *group, _ *api.Bookmark) { g.nodes[1].Feed.readers--; g.trade(50); g.nodes[1].Feed.readers++ },
		"run again since":   func(g *group, b *api.Bookmark) { g.nodes[1].Feed.reset(g.ticket, b.LogId, b.AsOf+1, b.Step) },
		"run from later on": func(g *group, b *api.Bookmark) {
			g.trade(50)
			g.nodes[1].Feed.reset(g.ticket, b.LogId, b.AsOf, b.Step+1)
		},
		"gone from its ring": func(g *group, _ *api.Bookmark) {
			g.trade(50)
			g.nodes[1].Feed.publish(&Record{Forced: []Tx{}, weight: keptTxs, recorded: true, end: 2})
		},
		"never to be reached": func(_ *group, b *api.Bookmark) { b.Step += 100 },
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 2, 2*watchedAccounts)
			first := openMirror(t, g.nodes[0], watchedAccounts, nil)
			openMirror(t, g.nodes[1], 0, nil)
			g.trade(50)
			first.read()
			spoil(g, first.at)
			g.trade(50)
			second := openMirror(t, g.nodes[1], watchedAccounts, first.at)
			for _, w := range second.waiting {
				w.since = w.since.Add(-bookmarkPatience)
			}
			second.read()
			second.requireTrue(t, watchedAccounts)
			require.Equal(t, map[string]int{"reset": watchedAccounts}, second.reasons)
			require.Empty(t, second.events)
		})
	}
}

func TestAWatchWaitsForItsNodeToReachItsBookmark(t *testing.T) {
	g := newGroup(t, 1, watchedAccounts)
	m := openMirror(t, g.nodes[0], 1, &api.Bookmark{LogId: 7, Step: 1, AsOf: 1})
	m.waiting[0].since = time.Now().Add(time.Hour)
	m.read()
	g.trade(50)
	m.read()
	require.Empty(t, m.reasons, "the node has yet to compare that block")
	g.nodes[0].Feed.setChecked(1)
	m.read()
	require.Equal(t, map[string]int{"resumed": 1}, m.reasons)
	require.Empty(t, m.events)
}

func TestAccountsAreNotToldWhatIsInDoubtOrUncommitted(t *testing.T) {
	g := newGroup(t, 1, watchedAccounts)
	p := g.nodes[0]
	m := openMirror(t, p, watchedAccounts, nil)
	m.read()
	p.Feed.withhold(true, true)
	g.trade(50)
	require.False(t, m.read())
	require.False(t, m.Whole())
	p.Feed.withhold(false, true)
	m.read()
	m.requireTrue(t, watchedAccounts)

	g.trade(50)
	record := p.run.take([]backlog.Step{{Ticket: g.ticket, Frame: g.generator.Frame(50)}}, new(posted.Head))[0]
	p.ahead = []held{{record: record}} // as on a lone leader
	require.False(t, m.read())
	p.ahead = nil
	p.Feed.publish(record)
	m.read()
	m.requireTrue(t, watchedAccounts)

	p.Feed.reset(g.ticket, 7, 1, 0)
	require.False(t, m.read())
	require.ErrorIs(t, m.failure, errRebuilt)
}

func TestWatchesAreBoundedAndEndWhenDropped(t *testing.T) {
	g := newGroup(t, 1, watchedAccounts)
	m := openMirror(t, g.nodes[0], MaxWatches, nil)
	last := &api.AccountWatch{Id: MaxWatches, Account: exchange.MaxAccountNumber - 1}
	require.ErrorContains(t, m.Ask(&api.WatchAccountsRequest{Watch: []*api.AccountWatch{last}}), "at most 8192")
	m.read()
	request := &api.WatchAccountsRequest{Watch: []*api.AccountWatch{last}}
	for id := range uint64(MaxWatches) {
		request.Drop = append(request.Drop, id)
	}
	require.NoError(t, m.Ask(request))
	require.True(t, m.read())
	g.trade(50)
	require.False(t, m.read())
}

// BenchmarkAccounts times what a follower does for a relay that watches the busiest accounts, beside running the transactions.
func BenchmarkAccounts(b *testing.B) {
	const txs, framesAtOnce = 100, 4
	for _, watched := range []int{1, 256, MaxWatches} {
		b.Run(fmt.Sprint(watched), func(b *testing.B) {
			g := newGroup(b, 1, 100_000)
			m := openMirror(b, g.nodes[0], 0, nil)
			for _, account := range g.people.Busiest(watched) {
				require.NoError(b, m.Ask(&api.WatchAccountsRequest{Watch: []*api.AccountWatch{{Id: account, Account: account}}}))
			}
			m.read()
			var spent time.Duration
			for b.Loop() {
				for range framesAtOnce {
					g.trade(txs)
				}
				spent += clock.Busy(func() {
					_, err := proto.Marshal(m.Next())
					require.NoError(b, err)
				})
			}
			b.ReportMetric(float64(spent)/float64(b.N*txs*framesAtOnce), "ns/tx")
		})
	}
}
