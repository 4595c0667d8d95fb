package intake

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

var (
	pay    = frame.Op{Kind: frame.Transfer, Account: 2, Amount: 1}
	cancel = frame.Op{Kind: frame.Cancel, OrderID: 1}
	order  = frame.Op{Kind: frame.PlaceOrder, OrderID: 2, Price: 1, Lots: 1}
)

func tx(index, sequence uint64, ops ...frame.Op) []byte {
	return frame.Sign(key, frame.ChainID{}, frame.DomainSequenced, index, sequence, ops)
}

func verdicts(r *Request) (all []job.Verdict) {
	<-r.Done
	for _, answer := range r.Answers {
		all = append(all, answer.Verdict)
	}
	return all
}

func TestOnlyCancelsThatAreNextPassAFullGate(t *testing.T) {
	var routed []job.Tx
	g := New(&led{node{capacity: 10000, pressure: 1}, func(j *job.Job) {
		routed = j.Txs
		j.Fill(job.Accepted)
		j.Done(true)
	}}, frame.ChainID{})
	go g.fresh.work(t.Context())
	const yes, no = job.Accepted, job.Overloaded
	require.Equal(t, []job.Verdict{no, yes, yes, no, no, no, no}, verdicts(g.Admit("a", "", [][]byte{
		tx(1, 0, pay), tx(2, 0, cancel), tx(2, 1, cancel), tx(2, 2, order), tx(2, 3, cancel), tx(1, 1, cancel), tx(3, 0, cancel, order),
	})))
	require.True(t, routed[0].Spare && routed[1].Spare, "the leader is not told to look for their orders")
	require.EqualValues(t, 2, g.Checked())
}

func TestACancelPassesAHoleThatAnotherConnectionMayHaveFilled(t *testing.T) {
	g := start(t, &node{pressure: 1})
	g.connection("a").sweep = time.NewTimer(time.Hour) // holes do not age
	require.Equal(t, 1, count(g.Admit("a", "", [][]byte{tx(1, 0, order)}), job.Overloaded))
	require.Equal(t, 1, count(g.Admit("b", "", [][]byte{tx(1, 0, cancel)}), job.Accepted))
	require.Equal(t, []job.Verdict{job.Accepted, job.Overloaded}, verdicts(g.Admit("a", "", [][]byte{tx(1, 1, cancel), tx(1, 2, order)})))
}

func TestSpareCancelsComeLastAndKeepTheirAnswers(t *testing.T) {
	n := &led{node{capacity: 10000}, func(j *job.Job) {
		for i, tx := range j.Txs {
			require.Equal(t, i > 0, tx.Spare)
			j.Answers[i] = job.Answer{Verdict: job.Accepted, Number: tx.Key}
		}
		j.Done(true)
	}}
	g := New(n, frame.ChainID{})
	go g.fresh.work(t.Context())
	g.shares.charge(0, []job.Tx{{Key: 1, Load: 1000 * unit, Bytes: tx(1, 0, pay)}}, nil)
	n.pressure = 0.5
	r := g.Admit("a", "", [][]byte{tx(1, 0, cancel), tx(2, 0, pay)})
	require.Equal(t, 2, count(r, job.Accepted))
	require.Equal(t, []uint64{1, 2}, []uint64{r.Answers[0].Number, r.Answers[1].Number})
}

// The leader refuses key 1's cancels, and has yet to answer those of key 2.
func TestCancelsInVainYieldToOthersAsTheirRoomFills(t *testing.T) {
	g := New(&led{node{capacity: 1 << 16, pressure: 1}, func(j *job.Job) {
		if verdict := map[uint64]job.Verdict{1: job.Overloaded, 3: job.Accepted}[j.Txs[0].Key]; verdict != job.Unknown {
			j.Fill(verdict)
			j.Done(true)
		}
	}}, frame.ChainID{})
	g.proven.limit = 2 * coreBytes
	go g.proven.work(t.Context())
	g.connection("a").good.Store(proofSignatures)
	repeated := func(index uint64, times int) [][]byte { return slices.Repeat([][]byte{tx(index, 0, cancel)}, times) }
	require.Equal(t, 100, count(g.Admit("a", "", repeated(1, 100)), job.Overloaded))
	<-g.Admit("a", "", repeated(2, int(g.proven.limit)/spareParts/usualWeight/2)).checkEnded
	checked := g.Checked()
	require.Equal(t, 100, count(g.Admit("a", "", repeated(1, 100)), job.Overloaded))
	require.Less(t, g.Checked()-checked, uint64(100), "it goes on costing signature checks")
	require.Equal(t, 1, count(g.Admit("a", "", repeated(3, 1)), job.Accepted))
}

func TestALeadingCancelBuysNoSignatureChecksInAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startLed(t, func(j *job.Job) {
			for i := range j.Txs {
				if j.Answers[i].Verdict = job.NoLedger; onlyCancels(j.Txs[i].Bytes) {
					j.Answers[i].Verdict = job.Accepted
				}
			}
			j.Done(true)
		})
		require.Equal(t, 1, count(g.Admit("a", "", [][]byte{tx(1, 0, pay), tx(2, 0, cancel)}), job.NoLedger))
		const yes, no = job.Accepted, job.NoLedger
		require.Equal(t, []job.Verdict{yes, no, no, no, yes},
			verdicts(g.Admit("a", "", [][]byte{tx(2, 1, cancel), tx(2, 2, order), tx(2, 3, cancel), tx(1, 0, pay), tx(3, 0, cancel)})))
		require.EqualValues(t, 2+2, g.Checked())
	})
}

// A block takes 400 each 2 s. The crowd always has 300 new keys asking. All ask again as they are advised, users a little later.
func TestAModestUserGetsItsTurnAmongLightKeys(t *testing.T) { // NODE-4
	synctest.Test(t, func(t *testing.T) {
		const capacity, crowd, users, tick = 400, 300, 20, 10 * time.Millisecond
		g := New(&node{capacity: capacity}, frame.ChainID{})
		go g.shares.fade(t.Context())
		random, payment := rand.New(rand.NewPCG(1, 2)), tx(0, 0, pay)
		type asker struct {
			key        uint64
			since, due time.Duration
		}
		askers, nextKey, unposted, longest := make([]asker, users+crowd), uint64(0), 0, time.Duration(0)
		for i := range askers {
			askers[i].key, nextKey = nextKey, nextKey+1
		}
		for now := time.Duration(0); now < 2*time.Minute; now += tick {
			time.Sleep(tick)
			if now%(2*time.Second) == 0 && now > 0 {
				require.GreaterOrEqual(t, unposted, capacity, "a block is not full")
				unposted -= capacity
			}
			for _, i := range random.Perm(len(askers)) {
				a := &askers[i]
				if a.due > now {
					continue
				}
				pressure, asked := backlog.Size{Bytes: 1, Frames: 1, Signatures: unposted, Work: 1}.Pressure(backlog.Size{Bytes: 9, Frames: 9, Signatures: capacity, Work: 9}),
					&job.Job{Txs: []job.Tx{{Key: a.key, Load: unit, Bytes: payment}}, Answers: []job.Answer{{Verdict: job.Accepted}}}
				from := g.connection(fmt.Sprint(i))
				if a.due = now + leastWait/2 + time.Duration(random.Int64N(int64(leastWait))); i < users {
					a.due += leastWait
				}
				if !g.shares.ration(from, pressure, unit, time.Now()).grants(&asked.Txs[0]) {
					continue
				}
				g.shares.charge(0, asked.Txs, asked.Answers)
				g.shares.served(from, asked)
				if unposted++; i < users {
					longest, a.due = max(longest, now-a.since), now+2*time.Second+time.Duration(random.Int64N(int64(2*time.Second)))
					a.since = a.due
				} else {
					a.key, nextKey = nextKey, nextKey+1
				}
			}
		}
		t.Log(longest)
		require.LessOrEqual(t, longest, 5*time.Second)
	})
}

func TestKeysThatAreServedNowAndThenOrSoonKeepNoNewcomerWaiting(t *testing.T) {
	const keys = 1000
	for _, c := range []struct {
		used    uint32
		waited  time.Duration
		isTaken bool
	}{{unit, patientFor, true}, {0, patientFor / 2, true}, {0, patientFor, false}} {
		g, now := New(&node{capacity: keys}, frame.ChainID{}), time.Now()
		asks := func(key uint64, pressure float64, at time.Time) bool {
			return g.shares.ration(g.connection("a"), pressure, unit, at).grants(&job.Tx{Key: key, Load: unit, Bytes: make([]byte, frame.SignatureSize)})
		}
		for key := range uint64(keys) {
			g.shares.charge(0, []job.Tx{{Key: key, Load: c.used, Bytes: make([]byte, frame.SignatureSize)}}, nil)
			require.False(t, asks(key, 1, now) || asks(key, 1, now.Add(c.waited)))
		}
		require.Equal(t, c.isTaken, asks(keys, 0.9, now.Add(c.waited)), "%+v", c)
	}
}

func TestRoomStaysKeptForAMomentAfterABlockHasLetTheWaitersIn(t *testing.T) {
	const keys = 100
	w, now := new(waiting), time.Now()
	for key := range uint64(keys) {
		require.False(t, w.admits(key, 0, 1, 0, now) || w.admits(key, 0, 1, 0, now.Add(patientFor)))
	}
	for key := range uint64(keys) {
		w.leave(key)
	}
	w.fade()
	require.Equal(t, mostKept, w.kept(keys))
	w.fade()
	require.Zero(t, w.kept(keys))
}
