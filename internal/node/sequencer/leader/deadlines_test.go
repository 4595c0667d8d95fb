package leader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/node/sequencer/preview"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

// lastWithoutClock is the last edition in which a leader must refuse what is too soon.
const lastWithoutClock = 3

const quoter, stranger, honest = 1, 2, 3

func lot(side frame.Side, timeInForce frame.TimeInForce, lastBlock uint64) frame.Op {
	return frame.Op{Kind: frame.PlaceOrder, Side: side, TimeInForce: timeInForce, Price: 100, Lots: 1, LastBlock: lastBlock}
}

func switchAt(lastBlock uint64) frame.Op {
	return frame.Op{Kind: frame.CancelAfter, LastBlock: lastBlock}
}

var (
	offerOne = lot(frame.Sell, frame.GoodTillCancelled, 0)
	takeOne  = lot(frame.Buy, frame.ImmediateOrCancel, 0)
)

// lateBy has what is sent at one height posted after some empty blocks, and reports whether the leader's preview was then found wrong.
// A payment follows, so that there is always something to post.
func lateBy(t *testing.T, empty int, send func(r *rig, sign signFunc, height uint64)) (reversed bool) {
	return lateOn(t, lastWithoutClock, empty, send)
}

func lateOn(t *testing.T, edition, empty int, send func(r *rig, sign signFunc, height uint64)) (reversed bool) {
	r, sign := doubtRig(t, edition, 1024)
	r.post(t, sign(honest, 0, 0, frame.Op{Kind: frame.CancelAll}))
	r.inOneBlock(t, empty, func(height uint64) {
		send(r, sign, height)
		r.accept(t, sign(4, 0, 0, frame.Op{Kind: frame.Transfer, Amount: 1}))
	})
	return r.wasRebuilt(t)
}

// wasRebuilt waits until the leader's preview has been compared with all that is posted.
func (r *rig) wasRebuilt(t *testing.T) bool {
	posted := r.leader.replica.Log().Posted().Height
	require.Eventually(t, func() bool { return r.leader.preview.Feed.Checked() >= posted }, time.Minute, time.Millisecond)
	return r.leader.preview.Rebuilds() > 1
}

// What comes just before a block is too late for it, and the next takes it.
func TestNoDeadlineReversesAFillThatMissesOneBlock(t *testing.T) { // SQ800
	t.Parallel()
	for name, trick := range map[string]func(sign signFunc, last uint64) [][]byte{
		"a taker's transaction": func(sign signFunc, last uint64) [][]byte {
			return [][]byte{sign(quoter, 0, 0, offerOne), sign(stranger, 0, last, takeOne)}
		},
		"a taker's order": func(sign signFunc, last uint64) [][]byte {
			return [][]byte{sign(quoter, 0, 0, offerOne), sign(stranger, 0, 0, lot(frame.Buy, frame.GoodTillCancelled, last))}
		},
		"a quote": func(sign signFunc, last uint64) [][]byte {
			return [][]byte{sign(quoter, 0, 0, lot(frame.Sell, frame.PostOnly, last))}
		},
		"a replacement": func(sign signFunc, last uint64) [][]byte {
			moved := lot(frame.Sell, frame.GoodTillCancelled, last)
			moved.Kind = frame.Replace
			return [][]byte{sign(quoter, 0, 0, offerOne, moved)}
		},
		"a cancel": func(sign signFunc, last uint64) [][]byte {
			return [][]byte{sign(quoter, 0, 0, offerOne), sign(quoter, 1, last, frame.Op{Kind: frame.Cancel})}
		},
		"a switch in the same transaction": func(sign signFunc, last uint64) [][]byte {
			return [][]byte{sign(quoter, 0, 0, switchAt(last), offerOne)}
		},
		"a switch in an earlier one": func(sign signFunc, last uint64) [][]byte {
			return [][]byte{sign(quoter, 0, 0, switchAt(last)), sign(quoter, 1, 0, offerOne)}
		},
		"a switch whose renewal has expired": func(sign signFunc, last uint64) [][]byte {
			return [][]byte{sign(quoter, 0, 0, switchAt(last)), sign(quoter, 1, 1, switchAt(0)), sign(quoter, 2, 0, offerOne)}
		},
	} {
		for ahead, want := range map[uint64]job.Verdict{1: job.TooSoon, 2: job.Accepted} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				var verdicts []job.Verdict
				require.False(t, lateBy(t, 1, func(r *rig, sign signFunc, height uint64) {
					verdicts = r.order(t, trick(sign, height+ahead)...)
					r.accept(t, sign(honest, 1, 0, takeOne))
				}), "an outcome was reversed")
				require.Equal(t, want, verdicts[len(verdicts)-1])
			})
		}
	}
}

// stop halts the ledger, and returns its height once the leader has run that block.
func (r *rig) stop(t *testing.T) uint64 {
	r.making.Lock()
	height := r.made + 2
	r.stopAt.Store(height)
	r.making.Unlock()
	r.advanceTo(t, height)
	return height
}

func (r *rig) advanceTo(t *testing.T, height uint64) {
	r.stopAt.Store(height)
	require.Eventually(t, func() bool { return r.leader.view.Ran().Height == height }, time.Minute, time.Millisecond)
}

func TestAPostedSwitchThatIsAboutToTripRefusesOnlyOrdersThatMayRest(t *testing.T) { // SQ800
	t.Parallel()
	r, sign := doubtRig(t, lastWithoutClock, 1024)
	last := r.stop(t) + 4
	r.accept(t, sign(quoter, 0, 0, switchAt(last), offerOne))
	r.awaitCut(t)
	r.advanceTo(t, last-1)
	require.Equal(t, []job.Verdict{job.TooSoon}, r.order(t, sign(quoter, 1, 0, offerOne)))
	r.accept(t, sign(quoter, 1, 0, takeOne), sign(quoter, 2, 0, frame.Op{Kind: frame.CancelAll}), sign(quoter, 3, 0, switchAt(last+3), offerOne))
}

func TestARefusalForADeadlineLosesNothing(t *testing.T) {
	t.Parallel()
	r, sign := doubtRig(t, lastWithoutClock, 1024)
	last := r.stop(t) + 2
	early, late, behind := sign(stranger, 0, last, takeOne), sign(honest, 0, last, takeOne), sign(honest, 1, 0, frame.Op{Kind: frame.CancelAll})
	r.accept(t, early)
	for height := last - 1; height <= last; height++ {
		r.advanceTo(t, height)
		require.Equal(t, []job.Verdict{job.Repeated, job.TooSoon, job.Gap}, r.order(t, early, late, behind))
	}
	r.advanceTo(t, last+1)
	require.Equal(t, []job.Verdict{job.Accepted, job.Accepted}, r.order(t, late, behind))
}

func TestAFollowerThatLacksABlockForeseesTheRemovalsThatFollowIt(t *testing.T) { // SQ800
	t.Parallel()
	g, population := roomyGenesis(), workload.NewPopulation(1, doubtAccounts)
	g.BlockMillis = 100
	onEdition(lastWithoutClock)(g)
	r := startRig(t, g, population, true)
	follower := r.nodes[(slices.Index(r.nodes, r.leader)+1)%len(r.nodes)]
	last := r.stop(t) + 3
	r.accept(t, frame.Sign(population.PrivateKey(quoter), g.ID(), frame.DomainSequenced, quoter, 0, []frame.Op{lot(frame.Sell, frame.PostOnly, last)}))
	r.awaitCut(t)
	r.advanceTo(t, last-2)
	require.Eventually(t, func() bool { return follower.preview.Feed.Checked() == last-2 }, time.Minute, time.Millisecond)
	cursor, leave := follower.preview.Feed.Open()
	defer leave()

	follower.deaf.Lock()
	defer follower.deaf.Unlock()
	require.Eventually(t, func() bool {
		reset, _ := follower.preview.Feed.Read(cursor)
		return reset != nil
	}, time.Minute, time.Millisecond)
	r.advanceTo(t, last-1)
	var records []*preview.Record
	require.Eventually(t, func() bool {
		_, records = follower.preview.Feed.Read(cursor)
		return len(records) > 0
	}, time.Minute, time.Millisecond)
	require.Equal(t, []exchange.Outcome{exchange.OK}, records[0].Forced[0].Outcomes)
}

func TestABacklogPutsOffTheSoonestLastBlockButNoShortSwitch(t *testing.T) {
	t.Parallel()
	r, sign := doubtRig(t, lastWithoutClock, 32)
	r.inOneBlock(t, 0, func(height uint64) {
		for n := uint64(0); r.leader.replica.Log().Size.Per(r.leader.view.Room().Block) < 1; n++ {
			r.accept(t, sign(4, n, 0, asks(uint32(n)*frame.MaxOps, frame.MaxOps)...))
		}
		require.Equal(t, []job.Verdict{job.TooSoon}, r.order(t, sign(stranger, 0, height+2, takeOne)))
		r.accept(t, sign(stranger, 0, height+3, takeOne), sign(quoter, 0, 0, switchAt(height+2), offerOne))
	})
}

// reversesNoFill requires that of a chain with the clock, and expects the bug of one without.
func reversesNoFill(t *testing.T, empty int, send func(r *rig, sign signFunc, height uint64)) {
	const fillReversed = "a fill was reversed"
	t.Parallel()
	require.False(t, lateOn(t, exchange.Edition, empty, send), "the clock had a miss")
	knownbug.Expect(t, knownbug.Bug{ID: "SQ801", Symptom: fillReversed}, func(t *testing.T) {
		require.False(t, lateBy(t, empty, send), fillReversed)
	})
}

// Without the clock, the leader cannot remove a quote before its last block, nor refuse all who might meet it.
func TestAQuoteThatEndsWhileABacklogWaitsReversesNoFill(t *testing.T) {
	reversesNoFill(t, 2, func(r *rig, sign signFunc, height uint64) {
		r.accept(t, sign(quoter, 0, 0, lot(frame.Sell, frame.PostOnly, height+2)), sign(honest, 1, 0, takeOne))
	})
}

func TestAPaymentToAnAccountThatIsNotPostedYetReversesNoFill(t *testing.T) {
	reversesNoFill(t, 0, func(r *rig, sign signFunc, _ uint64) {
		drain := frame.Op{Kind: frame.Transfer, Account: doubtAccounts}
		r.leader.view.Read(func(posted exchange.View) { drain.Amount = posted.Balance(stranger, 0).Available })
		r.accept(t, sign(quoter, 0, 0, offerOne), sign(5, 0, 0, openAccount))
		r.accept(t, sign(stranger, 0, 0, drain), sign(stranger, 1, 0, takeOne), sign(honest, 1, 0, takeOne))
	})
}
