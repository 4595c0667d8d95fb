package replication

import (
	"testing"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"
)

// search looks for the orphan's place as Raft's leader does, from previous down. The leader's entries after shared are of term.
func (o *orphan) search(term uint64, shared Position, previous uint64) (found uint64, trips int) {
	for ; ; trips++ {
		request := &raft.AppendEntriesRequest{RPCHeader: o.header, Term: term, PrevLogEntry: previous, PrevLogTerm: term}
		if previous <= shared.Index {
			request.PrevLogTerm = shared.Term
		}
		var response raft.AppendEntriesResponse
		if o.link.AppendEntries("", raft.ServerAddress(o.name), request, &response) != nil || response.Success {
			return previous, trips
		}
		previous = min(previous-1, response.LastLog)
	}
}

// A node that has just started knows of no commit, so an abandoned branch is only a long tail to it.
func TestALeaderFindsWhereAnAbandonedLogPartsInAFewRoundTrips(t *testing.T) { // SQ860
	t.Parallel()
	const tail = 200
	o, shared := newOrphan(t), Position{1, 1}
	require.True(t, o.append(o.term+1, shared, tail, 0))
	found, trips := o.search(o.term+2, shared, shared.Index+tail)
	require.Equal(t, shared.Index, found)
	require.Less(t, trips, tail/10)
}

// Going further back could call for a snapshot at every failover.
func TestALeaderPassesAForkByLessThanItsTail(t *testing.T) {
	t.Parallel()
	const tail = 20
	o := newOrphan(t)
	shared := Position{o.term + 1, 301}
	require.True(t, o.append(shared.Term, Position{1, 1}, 300+tail, 0))
	found, _ := o.search(o.term+2, shared, shared.Index+tail)
	require.InDelta(t, shared.Index-tail/2, found, tail/2)
}

func TestALeaderThatGoesBackInStridesMeetsACommittedRival(t *testing.T) {
	t.Parallel()
	o, shared := newOrphan(t), Position{1, 1}
	require.True(t, o.append(o.term+1, shared, 200, 10))
	found, _ := o.search(o.term+2, shared, 201)
	require.Equal(t, uint64(10), found)
	require.ErrorIs(t, <-o.stopped, ErrStrayLog)
}
