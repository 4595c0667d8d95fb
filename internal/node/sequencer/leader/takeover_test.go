package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/node/sequencer/leader"
)

// awaitLog returns once the log has marked a ticket as posted, and the preview has published it.
func (v *venue) awaitLog(ticket uint64) {
	require.Eventually(v.t, func() bool {
		return v.leader.replica.Log().Posted().Ticket >= ticket && v.leader.preview.Feed.Next() > ticket
	}, time.Minute, time.Millisecond)
}

func TestANewLeaderThatHasReadTheLogDoesNotWaitForABlocksRun(t *testing.T) {
	v, standby := startVenue(t), new(leader.Standby)
	standby.Read(v.leader.replica.Log())
	v.leader.view.Read(func(exchange.View) { // which holds up the run
		sent := v.crowd(3, 1)
		tickets := v.accept(sent...)
		v.awaitLog(tickets[2])
		standby.Read(v.leader.replica.Log())
		v.lead(standby)
		require.Equal(t, tickets, v.accept(sent...), "their numbers are spent")
		require.Equal(t, []uint64{4, 5, 6}, v.accept(v.crowd(3, 1)...))
	})
	for _, tx := range v.replay()[1:] {
		require.Equal(t, []exchange.Outcome{exchange.OK}, tx.outcomes)
	}
}

func TestAStandbyThatMissedWhatIsPostedAndNotRunDoesNotSuffice(t *testing.T) {
	v, n := startVenue(t), new(leader.Standby)
	v.leader.view.Read(func(exchange.View) {
		v.awaitLog(v.accept(v.crowd(1, 1)...)[0])
		require.False(t, n.Suffices(v.leader.replica.Log(), v.leader.view.Ran()))
	})
}
