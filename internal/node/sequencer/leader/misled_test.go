package leader_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

// order has one request decided.
func (r *rig) order(t *testing.T, txs ...[]byte) (verdicts []job.Verdict) {
	done := make(chan bool, 1)
	j := &job.Job{Answers: make([]job.Answer, len(txs)), Arrived: time.Now(), First: true, Done: func(settled bool) { done <- settled }}
	for _, data := range txs {
		tx := must(frame.ParseTx(data))
		j.Txs = append(j.Txs, job.Tx{Bytes: data, Key: tx.Key, Sequence: tx.Sequence})
	}
	require.True(t, r.orderer.Order(j) && <-done)
	for _, answer := range j.Answers {
		verdicts = append(verdicts, answer.Verdict)
	}
	return verdicts
}

// accept has one request accepted, or known to be so.
func (r *rig) accept(t *testing.T, txs ...[]byte) {
	for _, verdict := range r.order(t, txs...) {
		require.False(t, verdict.Refused(), verdict)
	}
}

// inOneBlock stops the ledger at a height, and has all that is then accepted posted together, after some empty blocks.
func (r *rig) inOneBlock(t *testing.T, empty int, accept func(height uint64)) {
	func() {
		r.making.Lock()
		defer r.making.Unlock()
		require.Eventually(t, func() bool { return r.leader.view.Ran().Height == r.made }, time.Minute, time.Millisecond)
		accept(r.made)
		r.awaitCut(t)
		r.empty = empty
	}()
	r.awaitPosted(r.leader.replica.Log().Tickets)
}

// awaitCut returns once all that is accepted is in chunks.
func (r *rig) awaitCut(t *testing.T) {
	require.Eventually(t, func() bool {
		log := r.leader.replica.Log()
		return slices.ContainsFunc(log.Chunks, func(c backlog.Chunk) bool {
			end, _ := log.After(c.Link)
			return end == log.End()
		})
	}, time.Minute, time.Millisecond)
}

const doubtAccounts = 10

type signFunc = func(key, sequence, lastBlock uint64, ops ...frame.Op) []byte

func doubtRig(t *testing.T, edition, blockFrames int) (r *rig, sign signFunc) {
	g, population := roomyGenesis(), workload.NewPopulation(1, doubtAccounts)
	g.BlockMillis, g.Limits.BlockFrames, g.Limits.InboxItems = 100, blockFrames, 8
	g.Image = machine.OfEdition(uint32(edition)).Hash()
	return startRig(t, g, population, false), func(key, sequence, lastBlock uint64, ops ...frame.Op) []byte {
		return frame.SignExpiring(population.PrivateKey(key), g.ID(), frame.DomainSequenced, key, sequence, lastBlock, ops)
	}
}

var openAccount = frame.Op{Kind: frame.OpenAccount, PublicKey: workload.NewPopulation(1, doubtAccounts).PublicKey(1)}

const spoiled = "another user's order had no effect"

// mislead has the preview take a user's money for gone, and so its buy for unfunded. The payment is to an account
// that has just been opened or, if it has a life in blocks, expires. In the block, the buy sweeps the user's own orders.
// Another user's transfers follow it, and an order, of which mislead reports whether it rests.
func mislead(t *testing.T, edition int, life uint64) (rests bool) {
	const user, victim, payee, orders = 1, 2, 3, 200
	r, sign := doubtRig(t, edition, 1<<14)
	market := workload.Markets()[0]
	balance := func(account uint64, asset uint16) (b exchange.Balance) {
		r.leader.view.Read(func(posted exchange.View) { b = posted.Balance(account, asset) })
		return b
	}
	var sells []frame.Op
	for id := range uint32(orders) {
		sells = append(sells, frame.Op{Kind: frame.PlaceOrder, Side: frame.Sell, OrderID: id, Price: 1000, Lots: 1})
	}
	r.post(t, sign(user, 0, 0, sells...))
	held, before := balance(user, market.Base).Held, balance(payee, 0).Available

	pay := frame.Op{Kind: frame.Transfer, Account: payee, Amount: 1}
	buy := frame.Op{Kind: frame.PlaceOrder, Side: frame.Buy, TimeInForce: frame.ImmediateOrCancel, OrderID: orders, Price: 1000, Lots: orders}
	bid := frame.Op{Kind: frame.PlaceOrder, Side: frame.Buy, Price: 1, Lots: 1}
	r.inOneBlock(t, int(life), func(height uint64) {
		drain, lastBlock := frame.Op{Kind: frame.Transfer, Account: doubtAccounts, Asset: market.Quote, Amount: balance(user, market.Quote).Available}, uint64(0)
		if life > 0 {
			drain.Account, lastBlock = 0, height+life
		}
		r.order(t, sign(4, 0, 0, openAccount))
		r.accept(t, sign(user, 1, lastBlock, drain))
		r.order(t, sign(user, 2, 0, buy), sign(victim, 0, 0, pay), sign(victim, 1, 0, pay), sign(victim, 2, 0, bid, pay))
	})
	require.Less(t, balance(user, market.Base).Held, held, "the preview was not misled")
	require.Equal(t, before+3, balance(payee, 0).Available, "another user's transfers had no effect")

	frames := r.post(t, sign(5, 0, 0, frame.Op{Kind: frame.CancelAll}), sign(6, 0, 0, pay))
	require.Equal(t, edition < frame.ExtrasEdition, len(frames) > 1, "trades are kept apart")
	return balance(victim, market.Quote).Held > 0
}

func TestAUserWhoMisleadsThePreviewSpoilsNobodyElsesTransfer(t *testing.T) {
	t.Parallel()
	for trick, life := range map[string]uint64{"a payee in the block that opens it": 0, "a payment that expires": 2} {
		for _, edition := range []int{1, lastWithoutClock, exchange.Edition} {
			t.Run(fmt.Sprint(trick, ", in edition ", edition), func(t *testing.T) {
				t.Parallel()
				require.True(t, mislead(t, edition, life), spoiled)
			})
		}
	}
}

func TestASweepThatAStallLetsThroughSpoilsNobodyElsesOrder(t *testing.T) {
	t.Parallel()
	require.True(t, mislead(t, lastWithoutClock, 10), spoiled)
	require.True(t, mislead(t, exchange.Edition, 10), spoiled)
}

func TestASweepThatAStallLetsThroughSpoilsNobodyElsesOrderInEdition1(t *testing.T) { // SQ3
	t.Parallel()
	require.True(t, mislead(t, 1, 10), spoiled)
}

// The preview takes the maker's order for cancelled, and so each buy for unfilled. With the clock a frame has no such margin.
func TestEveryOrderCanMeetOneThatAStallLeftInTheBook(t *testing.T) {
	t.Parallel()
	const maker, taker, orders, life = 1, 2, 200, 10
	r, sign := doubtRig(t, lastWithoutClock, 1<<14)
	market := workload.Markets()[0]
	var before, after uint64
	r.leader.view.Read(func(posted exchange.View) { before = posted.Balance(taker, market.Base).Available })
	r.post(t, sign(maker, 0, 0, frame.Op{Kind: frame.PlaceOrder, Side: frame.Sell, Price: 1000, Lots: orders}))
	buy := frame.Op{Kind: frame.PlaceOrder, Side: frame.Buy, TimeInForce: frame.ImmediateOrCancel, Price: 1000, Lots: 1}
	r.inOneBlock(t, life, func(height uint64) {
		r.order(t, sign(maker, 1, height+life, frame.Op{Kind: frame.Cancel}), sign(taker, 0, 0, slices.Repeat([]frame.Op{buy}, orders)...))
	})
	r.leader.view.Read(func(posted exchange.View) { after = posted.Balance(taker, market.Base).Available })
	require.Equal(t, before+orders*market.Lot, after)
}

func TestEdition1AcceptsNoMoreTradesThanTheBacklogHasFramesFor(t *testing.T) { // SQ3
	t.Parallel()
	const blockFrames, offered = 1 << 7, 1 << 10
	r, sign := doubtRig(t, 1, blockFrames)
	var alone, mixed [][]byte
	for n := range uint64(offered) {
		alone = append(alone, sign(1, n, 0, frame.Op{Kind: frame.CancelAll}))
		mixed = append(mixed, sign(2+n%8, n/8, 0, frame.Op{Kind: frame.CancelAll}))
	}
	r.inOneBlock(t, 0, func(uint64) {
		require.NotContains(t, r.order(t, alone...), job.Overloaded, "one key's share a frame")
	})
	r.inOneBlock(t, 0, func(uint64) {
		got := r.order(t, mixed...)
		require.Contains(t, got, job.Overloaded)
		require.NotContains(t, got[:blockFrames], job.Overloaded)
		require.NotContains(t, got[backlog.MaxBlocks*blockFrames+1:], job.Accepted)
	})
}
