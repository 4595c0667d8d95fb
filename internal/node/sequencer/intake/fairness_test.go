package intake

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

// spent is a node at which each key has used its number 0.
type spent struct{ node }

func (*spent) Route(j *job.Job) {
	for i := range j.Txs {
		if j.Answers[i].Verdict = job.Accepted; j.Txs[i].Sequence == 0 {
			j.Answers[i].Verdict = job.Used
		}
	}
	j.Done(true)
}

func TestReplaysCostTheirSenderAndNotTheSigner(t *testing.T) {
	n := &spent{node{capacity: 10000}}
	g := New(n, frame.ChainID{})
	go g.fresh.work(t.Context())
	go g.proven.work(t.Context())
	require.Equal(t, 500, count(g.Admit("stranger", "", signed(1, 500)), job.Used))
	require.False(t, g.connection("stranger").proven())
	n.pressure = 0.5
	require.Equal(t, 1, count(g.Admit("stranger", "", signed(1, 1)), job.Overloaded))
	next := frame.Sign(key, frame.ChainID{}, frame.DomainSequenced, 1, 1, []frame.Op{pay})
	require.Equal(t, 1, count(g.Admit("owner", "", [][]byte{next}), job.Accepted))
}

func TestAKeyHasOneShareOverAllItsConnections(t *testing.T) {
	n := new(node)
	g := start(t, n)
	require.Equal(t, 500, count(g.Admit("a", "", signed(1, 500)), job.Accepted))
	n.pressure = 0.5
	require.Equal(t, 1, count(g.Admit("b", "", signed(1, 1)), job.Overloaded))
}

func TestANewConnectionsWrongSignaturesAreNotAllChecked(t *testing.T) {
	for _, good := range []int{0, 200} {
		g := start(t, &node{pressure: -1})
		r := g.Admit("forger", "", slices.Concat(signed(1, good), forged(2, job.MaxTxs-good)))
		require.Equal(t, good, count(r, job.Accepted))
		require.LessOrEqual(t, g.Checked(), uint64(2*good+32))
		require.Equal(t, int(g.Checked())-good, count(r, job.BadSignature))
		require.Equal(t, job.MaxTxs-int(g.Checked()), count(r, job.Throttled))
		require.Equal(t, 100, count(g.Admit("forger", "", forged(2, 100)), job.BadSignature), "it is told why when it asks again")
	}
}

// forge sends a bad signature for each of some keys, from 2 on.
func forge(t *testing.T, g *Gate, address string, keys uint64) {
	for index := range keys {
		require.Equal(t, 1, count(g.Admit(address, "", forged(2+index, 1)), job.BadSignature))
	}
}

func TestAWrongKeyBehindAProxySlowsNoOtherUser(t *testing.T) {
	g := start(t, &node{pressure: -1})
	for range 2 * suspectKeys {
		forge(t, g, "proxy", 1)
	}
	require.True(t, g.Admit("proxy", "", signed(1, 1)).lane != g.suspect, "the user is kept with the forger")
	require.True(t, g.Admit("proxy", "", slices.Concat(signed(1, 1), forged(2, 1))).lane == g.suspect)
}

// flood fills the lane of new connections from each of some addresses in turn. No signature is checked, as if the replays came faster than that.
func flood(g *Gate, addresses int, ops ...frame.Op) {
	replay := signed(2, 1)
	if len(ops) > 0 {
		replay = [][]byte{tx(2, 0, ops...)}
	}
	for i := range 2 * newBytes / requestWeight {
		g.Admit(fmt.Sprintf("[2001:db8:%x::%x]:1", i%addresses, i), "", replay)
	}
}

func TestReplaysOnNewConnectionsLeaveRoomForANewUser(t *testing.T) {
	for _, c := range []struct{ addresses, capacity int }{{1, 1 << 20}, {100, 1 << 20}, {1, 500}} {
		g := New(&node{pressure: -1, capacity: c.capacity}, frame.ChainID{})
		flood(g, c.addresses)
		flood(g, c.addresses, cancel)
		r := g.Admit("192.0.2.1:1", "", signed(1, 1))
		require.Equal(t, job.Unknown, r.Answers[0].Verdict, "the user is refused: %+v", c)
		require.True(t, slices.Contains(g.fresh.gather(t.Context(), nil), r), "the user waits behind the replays: %+v", c)
		require.LessOrEqual(t, g.fresh.held.Load(), int64(2*newBytes))
	}
}

// The blocks are small, and the forger's lane is never served.
func TestWhatAForgerHasWaitingGetsNobodyElseRefused(t *testing.T) {
	g := New(&node{pressure: -1, capacity: 500}, frame.ChainID{})
	go g.fresh.work(t.Context())
	forge(t, g, "forger", suspectKeys+1)
	for index := range uint64(2500) {
		g.Admit("forger", "", forged(2+index, 1))
	}
	require.Equal(t, 1, count(g.Admit("user", "", signed(1, 1)), job.Accepted))
	require.Equal(t, 1, count(g.Admit("forger", "", forged(1, 1)), job.Throttled))
}

func TestABurstOfWorkIsNotTakenWhole(t *testing.T) {
	const perBlock = 50
	g := New(&node{pressure: -1, capacity: perBlock * frame.MaxOps * exchange.TransferWork / workEach}, frame.ChainID{})
	go g.fresh.work(t.Context())
	heavy := frame.Sign(key, frame.ChainID{}, frame.DomainSequenced, 1, 0, slices.Repeat([]frame.Op{pay}, frame.MaxOps))
	got := count(g.Admit("a", "", slices.Repeat([][]byte{heavy}, 10*perBlock)), job.Accepted)
	require.InDelta(t, 2.25*perBlock, got, 0.25*perBlock)
}

// silent is a node whose leader answers nothing.
type silent struct{ node }

func (*silent) Route(*job.Job) {}

func TestQuestionsLeaveRoomForOtherClients(t *testing.T) {
	g := New(&silent{node{capacity: 10000}}, frame.ChainID{})
	taken := func(address string, keys int) bool {
		return g.Ask(address, make([]uint64, keys)).Answers[0].Verdict == job.Unknown
	}
	for range 100 {
		taken("greedy", job.MaxTxs)
	}
	require.True(t, taken("other", job.MaxTxs))
	for i := range 1000 {
		taken(fmt.Sprint(i), 2*fewKeys)
	}
	require.False(t, taken("late", 2*fewKeys))
	require.True(t, taken("modest", fewKeys))
}

// Eight keys share a chain whose blocks come in 400 ms. Each has had an eighth of them for over a second.
func TestHeavySendersKeepADeeperBacklogWhenBlocksAreShort(t *testing.T) {
	const capacity, lately = 512, 4 * 512 / 8
	n := &node{pressure: -1, capacity: capacity}
	g := New(n, frame.ChainID{})
	g.Pace(400 * time.Millisecond)
	go g.fresh.work(t.Context())
	require.Equal(t, lately, count(g.Admit("a", "", signed(1, lately)), job.Accepted))
	takenAt := func(blocks float64, key uint64) bool {
		n.pressure = (blocks - 2) / backlog.PressureBlocks
		return count(g.Admit(fmt.Sprint(blocks), "", signed(key, 1)), job.Accepted) == 1
	}
	require.True(t, takenAt(2.75, 1))
	require.False(t, takenAt(3, 1))
	require.True(t, takenAt(3.9, 2), "a light sender is refused")
	require.False(t, takenAt(4, 3))
}
