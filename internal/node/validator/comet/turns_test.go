package comet

import (
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ledgerclient/signed"
)

// These show that an honest proposer keeps its turn, which is assumption A2.

// overTime is more than all the usual waits of a cluster's round. A test sleeps for it to let a wrong timeout fire.
const overTime = time.Second

func TestJunkDoesNotMakeAProposerHoldBackItsBlock(t *testing.T) {
	w := newCluster(t, 2)
	next := w.honest[0]
	next.holdRelay(time.Hour)
	w.liar.send(next, consensus.DataChannel, partMessage(2, 1, signed.PartsOf([]byte{0}).GetPart(0)))
	w.liarAway.Store(true)
	require.EqualValues(t, 1, w.decided(2).Commit.Round)
}

func TestATruePartUnderALaterRoundDoesNotEither(t *testing.T) {
	w := newCluster(t, 2)
	next, own := w.honest[0], plainly(w.liar.block(make([]byte, partBytes)))
	next.holdRelay(time.Hour)
	w.liar.send(next, consensus.DataChannel, w.liar.proposal(own), w.liar.parts(own)[0], partMessage(2, 1, own.parts.GetPart(0)))
	w.liarAway.Store(true)
	require.EqualValues(t, 1, w.decided(2).Commit.Round)
}

// latch returns a wait, and what ends it. The test's end does so too.
func latch(t *testing.T) (wait, release func()) {
	released := make(chan struct{})
	release = sync.OnceFunc(func() { close(released) })
	t.Cleanup(release)
	return func() { <-released }, release
}

func TestEarlyVotesForNoBlockTakeNoTurn(t *testing.T) {
	w := newCluster(t, 2)
	quick, slow := w.honest[:3], w.honest[3]
	wait, release := latch(t)
	slow.beforeReceive.Store(new(func(e p2p.Envelope) {
		if part, ok := e.Message.(*cmtcons.BlockPart); ok && part.Height == 3 {
			wait()
		}
	}))
	first := plainly(w.liar.block())
	w.liar.propose(first, w.honest...)
	w.awaitEach(quick, "block 2", func(m *member) bool { return m.engine.consensus.GetLastHeight() == 2 })
	w.liar.vote(cmtproto.PrevoteType, 3, types.BlockID{}, quick...)
	w.liar.vote(cmtproto.PrecommitType, 3, types.BlockID{}, quick...)
	w.awaitEach(quick, "a split vote", func(m *member) bool {
		state := m.engine.consensus.GetRoundState()
		return state.Step >= cstypes.RoundStepPrevoteWait || state.Round > 0
	})
	time.Sleep(overTime)
	release()
	require.Zero(t, w.decided(3).Commit.Round)
}

// leaveBehind has the liar's block 2 name chunks that the next proposer lacks until release, and votes against block 3.
func (c *cluster) leaveBehind() (rest []*member, release func()) {
	next, rest := c.honest[0], c.honest[1:]
	wait, release := latch(c.t)
	next.beforeSave.Store(&wait)
	c.awaitEach(rest, "a report in step", func(m *member) bool {
		m.engine.rollCall.mu.Lock()
		defer m.engine.rollCall.mu.Unlock()
		l := m.engine.rollCall.links[next.id()]
		return l != nil && l.follows
	})
	c.liar.propose(plainly(c.liar.block()), c.honest...)
	c.awaitEach(rest, "block 2", func(m *member) bool { return m.engine.consensus.GetLastHeight() == 2 })
	c.liar.vote(cmtproto.PrevoteType, 3, types.BlockID{}, rest...)
	c.liar.vote(cmtproto.PrecommitType, 3, types.BlockID{}, rest...)
	return rest, release
}

func TestAProposerThatFetchesTheLastBlocksChunksKeepsItsTurn(t *testing.T) {
	w := newClusterWith(t, 2, time.Hour)
	_, release := w.leaveBehind()
	w.overrun()
	release()
	require.Zero(t, w.decided(3).Commit.Round)
}

// overrun lets the usual waits of the open round pass.
func (c *cluster) overrun() {
	c.grace.Store(0)
	time.Sleep(overTime)
	c.grace.Store(int64(time.Hour))
}

func TestABlockThatIsStillArrivingIsWaitedFor(t *testing.T) {
	w := newClusterWith(t, 2, time.Hour)
	own := plainly(w.liar.block(make([]byte, partBytes)))
	parts := w.liar.parts(own)
	for _, m := range w.honest {
		w.liar.send(m, consensus.DataChannel, w.liar.proposal(own), parts[0])
		m.engine.relay.mu.Lock()
		require.EqualValues(t, 2, m.engine.relay.height)
		m.engine.relay.latest = time.Now().Add(time.Hour) // as if parts kept coming, however busy this machine is
		m.engine.relay.mu.Unlock()
	}
	w.overrun()
	for _, m := range w.honest {
		w.liar.send(m, consensus.DataChannel, parts[1])
	}
	require.Equal(t, own.BlockID, w.decided(2).Commit.BlockID)
}

func TestALiarCanKeepRoundZeroOpenOnlySoLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		due := time.Now()
		s := &schedule{timing: NewTiming(2 * time.Second), proposers: make([]p2p.ID, 7), grace: noGrace}
		s.away, s.onItsWay = func(p2p.ID, int64) bool { return false }, func(timeout) bool { return true }
		s.urgent = func() bool { return true }
		s.start.Store(&due)
		time.Sleep(time.Minute)
		end := func(round int32, step cstypes.RoundStepType, began time.Duration) time.Duration {
			return s.deadline(timeout{Duration: time.Second, Height: 1, Round: round, Step: step}, due.Add(began)).Sub(due)
		}
		require.Equal(t, 18*time.Second, end(0, cstypes.RoundStepPropose, 0))
		require.Equal(t, 18*time.Second, end(0, cstypes.RoundStepPrevoteWait, 10*time.Second))
		require.Equal(t, 20*time.Second, end(0, cstypes.RoundStepPrevoteWait, 18*time.Second))
		require.Equal(t, 21*time.Second, end(1, cstypes.RoundStepPropose, 20*time.Second))

		s.urgent = func() bool { return false }
		require.Equal(t, 4*time.Second, end(0, cstypes.RoundStepPropose, 0))
		require.Equal(t, 4*time.Second, end(0, cstypes.RoundStepPrevoteWait, time.Second))
		require.Equal(t, 5*time.Second, end(0, cstypes.RoundStepPrevoteWait, 4*time.Second))
	})
}

func TestAStragglerIsWaitedForAndOneThatComesBackIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &rollCall{timing: NewTiming(2 * time.Second), signer: newSigner(t), quorum: 2, turns: 7, started: time.Now()}
		r.links = map[p2p.ID]*link{"a": {}}
		away := func(theirs, ours int64) bool {
			time.Sleep(r.timing.Block)
			l := r.links["a"]
			l.heardAt, l.last = time.Now(), report{Height: theirs, SignsFrom: 1, Echo: time.Since(r.started)}
			r.track(l, ours)
			return r.away("a", ours+1, 0)
		}
		require.True(t, away(7, 10), "it has come back, and is catching up")
		require.True(t, away(11, 11), "it has only just caught up")
		require.False(t, away(12, 12))
		for ours := int64(13); ours <= 20; ours++ {
			require.False(t, away(12, ours), "its turn may be block %d", ours+1)
		}
		require.True(t, away(12, 21), "it has had its turn")
	})
}

// Consensus keeps its lock while it waits for a block's chunks. The peers' reports must still be heard.
func TestALatePartDoesNotHoldUpItsLink(t *testing.T) {
	w := newCluster(t, 2)
	own, m := plainly(w.liar.block()), w.honest[0]
	wait, _ := latch(t)
	var saving atomic.Bool
	m.beforeSave.Store(new(func() { saving.Store(true); wait() }))
	w.liar.propose(own, w.honest...)
	w.await("the decision", saving.Load)
	w.liar.propose(own, m) // which returns once the messages have been dealt with
	w.liar.send(m, consensus.DataChannel, partMessage(3, 0, own.parts.GetPart(0)))
	require.EqualValues(t, 1, m.Progress().Height)
}

// Two liars of seven can fill the queue of consensus within their rations. A validator whose links
// then waited for room would hear no reports while it fetched a block's chunks, and count as away.
func TestAFullQueueDoesNotHoldUpALink(t *testing.T) {
	w := newCluster(t, 2)
	own, m := plainly(w.liar.block()), w.honest[0]
	wait, _ := latch(t)
	var saving atomic.Bool
	m.beforeSave.Store(new(func() { saving.Store(true); wait() }))
	w.liar.propose(own, w.honest...)
	w.await("the decision", saving.Load)
	queue := reflect.ValueOf(m.engine.consensus).Elem().FieldByName("peerMsgQueue")
	junk := signVote(w.validators, w.liar.key, cmtproto.PrevoteType, 1, 0, types.BlockID{})
	go func() {
		for range queue.Cap() {
			must(m.engine.consensus.AddVote(junk, w.liar.id()))
		}
	}()
	w.await("a full queue", func() bool { return queue.Len() == queue.Cap() })
	w.liar.vote(cmtproto.PrecommitType, 2, own.BlockID, m) // which returns once the link is free again
}

func TestALinkThatWaitsForRoomIsFreedWhenTheBlockIsDecided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		room := make(chan p2p.Envelope)
		g := &gate{deliver: func(e p2p.Envelope) { room <- e }}
		g.decided(1)
		var free atomic.Bool
		vote := p2p.Envelope{Message: &cmtcons.Vote{Vote: &cmtproto.Vote{Height: 2}}}
		go func() { g.receive(vote); free.Store(true) }()
		synctest.Wait()
		require.False(t, free.Load())
		g.decided(2)
		synctest.Wait()
		freed := free.Load()
		require.Equal(t, vote, <-room, "consensus still gets it")
		require.True(t, freed)
	})
}
