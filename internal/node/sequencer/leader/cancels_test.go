package leader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

const (
	smallBlock = 512
	// The keys from firstOfCrowd on fill the backlog.
	firstOfCrowd    = 8
	crowdedAccounts = firstOfCrowd + 5*smallBlock
	taken, full     = job.Accepted, job.Overloaded
)

var nothing = []frame.Op{{Kind: frame.Cancel, Market: frame.AllMarkets}}

func cancelOf(id uint32) []frame.Op { return []frame.Op{{Kind: frame.Cancel, OrderID: id}} }

// crowdedRig numbers each key's transactions from the last that was accepted.
type crowdedRig struct {
	*rig
	t          *testing.T
	population *workload.Population
	next       map[uint64]uint64
}

func startCrowdedRig(t *testing.T) *crowdedRig {
	g, population := roomyGenesis(), workload.NewPopulation(1, crowdedAccounts)
	g.BlockMillis, g.Limits.InboxItems, g.Limits.BlockSignatures = 100, 8, smallBlock+16
	return &crowdedRig{startRig(t, g, population, false), t, population, map[uint64]uint64{}}
}

func (r *crowdedRig) sign(key, sequence, lastBlock uint64, ops []frame.Op) []byte {
	return frame.SignExpiring(r.population.PrivateKey(key%crowdedAccounts), r.genesis.ID(), frame.DomainSequenced, key, sequence, lastBlock, ops)
}

func (r *crowdedRig) send(key uint64, txs ...[]frame.Op) []job.Verdict {
	var signed [][]byte
	for i, ops := range txs {
		signed = append(signed, r.sign(key, r.next[key]+uint64(i), 0, ops))
	}
	verdicts := r.order(r.t, signed...)
	for _, verdict := range verdicts {
		if verdict == taken {
			r.next[key]++
		}
	}
	return verdicts
}

func (r *crowdedRig) fill() {
	var payments [][]byte
	for key := range uint64(5 * smallBlock) {
		payments = append(payments, r.sign(firstOfCrowd+key, 0, 0, []frame.Op{{Kind: frame.Transfer, Amount: 1}}))
	}
	require.Contains(r.t, r.order(r.t, payments...), full)
}

func TestAFullBacklogTakesTheCancelsOfLiveOrdersAndNothingElse(t *testing.T) {
	t.Parallel()
	const maker, stranger = 1, 2
	r := startCrowdedRig(t)
	r.inOneBlock(t, 0, func(uint64) { r.send(maker, asks(1, 4)) })
	r.inOneBlock(t, 0, func(height uint64) {
		r.send(maker, asks(5, 4))
		r.fill()
		require.Equal(t, []job.Verdict{taken, taken}, r.send(maker, cancelOf(1), cancelOf(5)), "a posted order, and one that is not")
		require.Equal(t, []job.Verdict{full}, r.send(maker, cancelOf(1)), "one that is gone")
		require.Equal(t, []job.Verdict{taken, full}, r.send(maker, cancelOf(2), cancelOf(2)), "one that is about to be")
		require.Equal(t, []job.Verdict{full}, r.send(stranger, cancelOf(3)), "another's")
		require.Equal(t, []job.Verdict{full}, r.send(maker, slices.Concat(cancelOf(3), asks(9, 1))), "with an order in its transaction")
		require.Equal(t, []job.Verdict{full, full}, r.send(maker, asks(9, 1), cancelOf(3)), "behind an order")
		require.Equal(t, []job.Verdict{taken, full}, r.send(maker, cancelOf(3), asks(9, 1)), "ahead of an order")
		for _, lastBlock := range []uint64{1, height + 1} {
			late := r.sign(maker, r.next[maker]+1, lastBlock, cancelOf(4))
			require.Equal(t, []job.Verdict{full, full}, r.order(t, r.sign(maker, r.next[maker], 0, nothing), late), "one that would not run")
		}
		require.Equal(t, []job.Verdict{full, full}, r.order(t, r.sign(maker, r.next[maker], 0, nothing), r.sign(maker, r.next[maker]+2, 0, cancelOf(4))), "behind a gap")
		require.Equal(t, []job.Verdict{taken, taken, taken, full}, r.send(maker, nothing, nothing, cancelOf(4), nothing), "with padding")
		all := []frame.Op{{Kind: frame.CancelAll, Market: frame.AllMarkets}}
		require.Equal(t, []job.Verdict{taken, full}, r.send(maker, all, all))
	})
}

func TestPaddingAndOneMakerCannotUseUpTheCancelsRoom(t *testing.T) {
	t.Parallel()
	const greedy, modest = 1, 2
	r := startCrowdedRig(t)
	r.inOneBlock(t, 0, func(uint64) {
		for first := range uint32(4) {
			r.send(greedy, asks(1+200*first, 200))
		}
		r.send(modest, asks(1, 1))
		r.fill()
		padded := func(count int, id uint32) [][]frame.Op {
			return append(slices.Repeat([][]frame.Op{nothing}, count), cancelOf(id))
		}
		require.NotContains(t, r.send(greedy, padded(smallBlock/8, 1)...), taken)
		require.NotContains(t, r.send(greedy, padded(smallBlock/20, 1)...), full)
		require.NotContains(t, r.send(greedy, padded(smallBlock/20, 2)...), taken, "the pool is never used up")
		var each [][]frame.Op
		for id := range uint32(799) {
			each = append(each, cancelOf(2+id))
		}
		require.InDelta(t, smallBlock/2, slices.Index(r.send(greedy, each...), full), smallBlock/8)
		require.NotContains(t, r.send(modest, padded(4, 1)...), full)
		require.Less(t, r.leader.replica.Log().Size.Per(r.leader.view.Room().Block), float64(backlog.MaxBlocks+1))
	})
}

// Its gate may be short of cores, or have refused the sender for its share.
func TestASpareCancelMustBeLiveThoughTheBacklogIsEmpty(t *testing.T) {
	t.Parallel()
	const maker = 1
	r := startCrowdedRig(t)
	r.send(maker, asks(1, 1))
	for _, c := range []struct {
		id   uint32
		want job.Verdict
	}{{2, full}, {1, taken}} {
		done := make(chan bool, 1)
		j := &job.Job{Txs: []job.Tx{{Bytes: r.sign(maker, 1, 0, cancelOf(c.id)), Key: maker, Sequence: 1, Spare: true}},
			Answers: make([]job.Answer, 1), Arrived: time.Now(), Done: func(settled bool) { done <- settled }}
		require.True(t, r.orderer.Order(j) && <-done)
		require.Equal(t, c.want, j.Answers[0].Verdict)
	}
}

// addKeys gives an account the keys from crowdedAccounts on.
func (r *crowdedRig) addKeys(account, count uint64, op frame.Op) {
	r.inOneBlock(r.t, 0, func(uint64) {
		for key := range count {
			op.PublicKey = keyfile.Public(r.population.PrivateKey(key))
			require.Equal(r.t, []job.Verdict{taken}, r.send(account, []frame.Op{op}))
		}
	})
}

func TestAnAccountsManyKeysDoNotEachGetRoomForOneOrder(t *testing.T) {
	t.Parallel()
	const maker, keys = 20, 12
	r := startCrowdedRig(t)
	r.addKeys(maker, keys, frame.Op{Kind: frame.AddKey, TradeOnly: true})
	r.inOneBlock(t, 0, func(uint64) {
		r.send(maker, asks(1, 2))
		r.fill()
		for _, ops := range [][]frame.Op{cancelOf(1), {{Kind: frame.CancelAll}}} {
			var each [][]byte
			for key := uint64(crowdedAccounts); key < crowdedAccounts+keys; key++ {
				each = append(each, r.sign(key, r.next[key], 0, ops))
			}
			verdicts := r.order(t, each...)
			require.Equal(t, slices.Concat(slices.Repeat([]job.Verdict{taken}, 4), slices.Repeat([]job.Verdict{full}, keys-4)), verdicts)
			for key := range uint64(4) {
				r.next[crowdedAccounts+key]++
			}
		}
	})
}

// Its cancel would leave the order live, to be named again and again.
func TestAPayingKeyGetsNoRoomForCancels(t *testing.T) {
	t.Parallel()
	const maker = 20
	r := startCrowdedRig(t)
	r.addKeys(maker, 1, frame.Op{Kind: frame.AddPayingKey, Amount: 1})
	r.inOneBlock(t, 0, func(uint64) {
		r.send(maker, asks(1, 1))
		r.fill()
		require.Equal(t, []job.Verdict{full}, r.send(crowdedAccounts, cancelOf(1)))
		require.Equal(t, []job.Verdict{taken}, r.send(maker, cancelOf(1)))
	})
}

// The wait would hold up every answer of its job, and of those behind that on its stream.
func TestNothingWaitsForTheNumberOfASpareCancelThatWasRefused(t *testing.T) {
	t.Parallel()
	const maker = 1
	r := startCrowdedRig(t)
	done := make(chan bool, 1)
	j := &job.Job{Answers: make([]job.Answer, 3), Arrived: time.Now(), Done: func(settled bool) { done <- settled }, Txs: []job.Tx{
		{Bytes: r.sign(maker, 0, 0, cancelOf(9)), Key: maker, Sequence: 0, Spare: true},
		{Bytes: r.sign(maker, 1, 0, asks(2, 1)), Key: maker, Sequence: 1},
		{Bytes: r.sign(maker, 0, 0, asks(1, 1)), Key: maker, Sequence: 0},
	}}
	require.True(t, r.orderer.Order(j) && <-done)
	require.Equal(t, []job.Verdict{full, job.Gap, taken}, []job.Verdict{j.Answers[0].Verdict, j.Answers[1].Verdict, j.Answers[2].Verdict})
}
