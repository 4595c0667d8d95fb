package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
)

func TestCancelsAreAcceptedWhileTheLedgerStandsStill(t *testing.T) { // CN11
	t.Parallel()
	c := startSteadyCluster(t)
	c.post(0, c.sign(maker, 0, ask(1, 100), ask(2, 150)))
	leader, follower, _ := c.roles()
	c.ledger.StopAll()
	c.awaitProblem(leader, "no ledger block has come")

	cancel := frame.Op{Kind: frame.Cancel, OrderID: 1}
	for _, other := range [][]byte{c.pay(bystander, 0), c.sign(taker, 0, cancel, take(100))} {
		require.Equal(t, api.Refusal_UNAVAILABLE, c.record.submit(c.members[leader], false, other).Receipts[0].Refusal.GetCode())
	}
	cancels := [][]byte{c.sign(maker, 1, cancel), c.sign(maker, 2, frame.Op{Kind: frame.CancelAll})}
	require.True(t, taken(c.record.submit(c.members[leader], false, cancels[0]).Receipts[0]), "its gate has just heard the leader refuse")
	c.accept(follower, cancels...)
	c.ledger.StartAll()
	c.post(follower, cancels...)
	require.Equal(t, []exchange.Outcome{exchange.OK, exchange.OK}, c.outcomesOf(cancels...))
}

func TestNothingIsRefusedWhileTheLedgerMayBeWaitingForAValidator(t *testing.T) { // CN11
	t.Parallel()
	c := startSteadyCluster(t, func(g *genesis.Genesis) { g.BlockMillis = 2000 })
	leader, _, _ := c.roles()
	c.ledger.StopAll()
	c.awaitProblem(leader, "no ledger block has come") // for 10 s, of the 20 that it may wait
	require.True(t, taken(c.record.submit(c.members[leader], false, c.pay(1, 0)).Receipts[0]))
	c.ledger.StartAll()
}
