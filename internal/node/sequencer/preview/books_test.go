package preview

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
)

func TestBooksCopiedWhileTradingGoesOnEndUpAsTheStateHasThem(t *testing.T) {
	people, store := workload.NewPopulation(1, 200), state.New()
	_, err := exchange.Open(store, workload.Setup(), people.Opening())
	require.NoError(t, err)
	generator, err := people.NewGenerator(workload.Config{Mix: workload.Exchange, Edition: workload.Setup().Edition})
	require.NoError(t, err)
	p := new(Preview)
	p.run = &run{Runner: posted.NewRunner(store), feed: &p.Feed}
	ticket := uint64(1)
	trade := func() {
		const txs = 50
		p.Feed.publish(p.run.take([]backlog.Step{{Ticket: ticket, Frame: generator.Frame(txs)}}, new(posted.Head))[0])
		ticket += txs
	}
	p.Feed.reset(ticket, 1, 0, 0)
	for range 5 {
		trade()
	}

	books, leave := p.OpenBooks()
	defer leave()
	told := map[[2]uint64]uint64{}
	check := func(startsOver bool) {
		t.Helper()
		u := books.Next()
		require.Equal(t, []any{startsOver, false, ticket - 1}, []any{u.StartOver, u.More, u.Ticket})
		if u.StartOver {
			clear(told)
		}
		for i, side := range u.Sides {
			at := [2]uint64{uint64(side), u.Prices[i]}
			told[at] = u.Lots[i]
			if u.Lots[i] == 0 {
				delete(told, at)
			}
		}
		want := map[[2]uint64]uint64{}
		for side := range 2 * uint64(len(workload.Markets())) {
			for _, level := range exchange.NewView(store).Depth(uint16(side/2), frame.Side(side%2), math.MaxInt) {
				want[[2]uint64{side, level.Price}] = level.Lots
			}
		}
		require.NotEmpty(t, want)
		require.Equal(t, want, told)
		require.Nil(t, books.Next())
		require.True(t, books.Whole())
	}
	require.True(t, books.readFeed())
	for range 6 {
		require.True(t, books.copyMarket())
		trade()
	}
	require.False(t, books.Whole())
	check(true)
	trade()
	check(false)

	p.run.stale = true
	p.Feed.reset(ticket, 1, 0, 0)
	require.Nil(t, books.Next(), "a state that is known to be wrong is not copied")
	require.False(t, books.Whole())
	p.run.stale = false
	trade()
	check(true)
}
