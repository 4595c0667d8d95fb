package leader_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

// Three gates have each let two blocks' work through, since none knew of the others'.
func TestBurstsThroughSeveralGatesLeaveRoomForAModestUser(t *testing.T) {
	t.Parallel()
	g, population := roomyGenesis(), workload.NewPopulation(1, 5)
	g.BlockMillis, g.Limits.InboxWork, g.Limits.BlockWork = 100, frame.TxWork, 1<<17
	r := startRig(t, g, population, false)
	sign := func(key, sequence uint64, ops ...frame.Op) []byte {
		return frame.Sign(population.PrivateKey(key), g.ID(), frame.DomainSequenced, key, sequence, ops)
	}
	block, cancels := r.leader.view.Room().Block, slices.Repeat([]frame.Op{{Kind: frame.Cancel}}, frame.MaxOps)
	const cancelPrice = 2
	var burst [][]byte
	for key := range uint64(3) {
		for sequence := range 2 * block.Work / (frame.MaxOps * cancelPrice) {
			burst = append(burst, sign(key, sequence, cancels...))
		}
	}
	r.inOneBlock(t, 0, func(uint64) {
		require.NotContains(t, r.order(t, burst...), job.Gap)
		require.InDelta(t, backlog.MaxBlocks-1, r.leader.replica.Log().Size.Per(block), 0.25)
		require.Equal(t, []job.Verdict{job.Accepted}, r.order(t, sign(4, 0, cancels...)))
	})
}

func TestAFewTransactionsAreNoBurstThoughBlocksAreSmall(t *testing.T) {
	t.Parallel()
	g, population := roomyGenesis(), workload.NewPopulation(1, 5)
	g.BlockMillis, g.Limits.InboxItems, g.Limits.BlockSignatures = 100, 8, 512+16
	r := startRig(t, g, population, false)
	numbered := func(key uint64, count int) (txs [][]byte) {
		for sequence := range uint64(count) {
			txs = append(txs, frame.Sign(population.PrivateKey(key), g.ID(), frame.DomainSequenced, key, sequence, []frame.Op{{Kind: frame.Cancel}}))
		}
		return txs
	}
	r.inOneBlock(t, 0, func(uint64) {
		require.Contains(t, r.order(t, numbered(1, 7*512/2)...), job.Overloaded)
		require.NotContains(t, r.order(t, numbered(2, 10)...), job.Overloaded)
	})
}

func TestOrdersThatOnlyLookAtABookLeaveRoomForAModestUser(t *testing.T) { // SQ112, SQ7
	t.Parallel()
	const maker, modest, firstLooker, orders = 0, 1, 2, 1024
	for name, each := range map[string]uint64{"one key": 4 * orders, "many keys": 4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g, population := roomyGenesis(), workload.NewPopulation(1, firstLooker+orders)
			g.BlockMillis, g.Limits.InboxWork, g.Limits.BlockWork = 100, frame.TxWork, orders*frame.TxWork
			r := startRig(t, g, population, false)
			sign := func(key, sequence uint64, ops ...frame.Op) []byte {
				return frame.Sign(population.PrivateKey(key), g.ID(), frame.DomainSequenced, key, sequence, ops)
			}
			r.order(t, sign(maker, 0, asks(0, 200)...), sign(maker, 1, asks(200, 200)...))
			var looks [][]byte
			for sequence := range each {
				for key := range 4 * orders / each {
					looks = append(looks, sign(firstLooker+key, sequence, frame.Op{Kind: frame.PlaceOrder, TimeInForce: frame.FillOrKill, Price: 100, Lots: 401}))
				}
			}
			r.inOneBlock(t, 0, func(uint64) {
				r.order(t, append(looks[1:], looks[0])...) // so that one key's all wait, and are released at once
				require.Less(t, r.leader.replica.Log().Size.Per(r.leader.view.Room().Block), backlog.MaxBlocks-0.1)
				require.Equal(t, []job.Verdict{job.Accepted}, r.order(t, sign(modest, 0, frame.Op{Kind: frame.Cancel})))
			})
		})
	}
}

func asks(firstID, count uint32) (ops []frame.Op) {
	for id := range count {
		ops = append(ops, frame.Op{Kind: frame.PlaceOrder, Side: frame.Sell, OrderID: firstID + id, Price: 100, Lots: 1})
	}
	return ops
}

// whileOneExpires has a maker's orders rest, posted or not. It gives send a last block that passes unforeseen, before what it
// sends is posted. With the clock that takes a stall. None of the orders may be left.
func whileOneExpires(t *testing.T, send func(t *testing.T, r *rig, sign signFunc, lastBlock uint64)) {
	t.Parallel()
	for edition, life := range map[int]int{lastWithoutClock: 2, exchange.Edition: 10} {
		for _, posted := range []bool{true, false} {
			t.Run(fmt.Sprint("edition ", edition, ", orders posted: ", posted), func(t *testing.T) {
				t.Parallel()
				r, sign := doubtRig(t, edition, 1024)
				quotes := sign(quoter, 0, 0, asks(0, 200)...)
				if posted {
					r.post(t, quotes)
				}
				r.inOneBlock(t, life, func(height uint64) {
					r.accept(t, quotes)
					send(t, r, sign, height+uint64(life))
				})
				r.leader.view.Read(func(posted exchange.View) {
					account, _ := posted.Account(quoter)
					require.Zero(t, account.OpenOrders, "the cancel-all has left orders")
				})
			})
		}
	}
}

// awaitAllCut keeps what follows from sharing the work of what is accepted.
func (r *rig) awaitAllCut(t *testing.T) {
	require.Eventually(t, func() bool {
		log := r.leader.replica.Log()
		return len(log.Chunks) > 0 && log.PostedThrough(log.Chunks[len(log.Chunks)-1].Link) == log.Tickets
	}, time.Minute, time.Millisecond)
}

func TestAStrangersOrderThatExpiresStarvesNoCancelAll(t *testing.T) { // SQ113
	whileOneExpires(t, func(t *testing.T, r *rig, sign signFunc, lastBlock uint64) {
		r.accept(t, sign(stranger, 0, lastBlock, frame.Op{Kind: frame.PlaceOrder, TimeInForce: frame.ImmediateOrCancel, Price: 100, Lots: 200}))
		r.awaitAllCut(t)
		r.order(t, sign(quoter, 1, 0, frame.Op{Kind: frame.CancelAll}))
	})
}

func TestACancelAllThatExpiresStarvesNoLaterOne(t *testing.T) { // SQ522
	whileOneExpires(t, func(t *testing.T, r *rig, sign signFunc, lastBlock uint64) {
		r.accept(t, sign(quoter, 1, lastBlock, frame.Op{Kind: frame.CancelAll}))
		r.awaitAllCut(t)
		r.order(t, sign(quoter, 2, lastBlock+28, frame.Op{Kind: frame.CancelAll}))
	})
}

func TestRepeatedCancelAllsDeclareWorkForEachOrderOnce(t *testing.T) { // SQ113
	t.Parallel()
	const maker, orders, repeats = 1, 200, 100
	r, sign := doubtRig(t, exchange.Edition, 1024)
	r.post(t, sign(maker, 0, 0, asks(0, orders)...))
	var cancels [][]byte
	for n := range uint64(repeats) {
		cancels = append(cancels, sign(maker, 1+n, 0, frame.Op{Kind: frame.CancelAll}))
	}
	r.inOneBlock(t, 0, func(uint64) {
		r.order(t, cancels...)
		require.Less(t, r.leader.replica.Log().Size.Work, uint64(2*orders*exchange.CancelWork))
	})
}
