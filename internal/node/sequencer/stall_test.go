package sequencer

import (
	"slices"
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

func TestACancelPassesAFullBacklogThroughEveryKindOfNode(t *testing.T) { // NODE-11
	t.Parallel()
	c := startClusterWith(t, steadilyGated, func(g *genesis.Genesis) {
		g.BlockMillis, g.Limits.InboxWork, g.Limits.BlockWork = 500, frame.TxWork, 1<<15
	})
	gateway := c.startGateway("gateway")
	c.awaitReady(gateway)
	c.post(0, c.sign(maker, 0, ask(1, 100), ask(2, 100), ask(3, 100)))
	leader, follower, _ := c.roles(0, 1, 2)
	c.ledger.StopAll()
	payer := uint64(reserved)
	c.await("the backlog is full", func() bool {
		payer++
		c.record.submit(c.members[leader], false, c.sign(payer, 0, slices.Repeat([]frame.Op{{Kind: frame.Transfer, Amount: 1}}, frame.MaxOps)...))
		return c.status(leader).Pressure >= 1
	})
	for i, node := range []int{leader, follower, gateway} {
		sequence, order := uint64(1+i), uint32(1+i)
		require.NotZero(t, c.refusalOf(node, c.sign(taker, 0, take(100))))
		require.NotZero(t, c.refusalOf(node, c.sign(maker, sequence, frame.Op{Kind: frame.Cancel, OrderID: 9})), "a cancel of no order is taken")
		require.Zero(t, c.refusalOf(node, c.sign(maker, sequence, frame.Op{Kind: frame.Cancel, OrderID: order})))
	}
	c.ledger.StartAll()
}
