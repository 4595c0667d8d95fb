package replication

import (
	"testing"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/knownbug"
)

// A node that has just started knows of no commit, so an abandoned branch is only a long tail to it.
func TestALeaderFindsWhereAnAbandonedLogPartsInAFewRoundTrips(t *testing.T) {
	const symptom = "it went back one entry at a time"
	t.Parallel()
	knownbug.Expect(t, knownbug.Bug{ID: "SQ860", Symptom: symptom}, func(t *testing.T) {
		const tail = 200
		o, shared := newOrphan(t), Position{1, 1}
		require.True(t, o.append(o.term+1, shared, tail, 0))
		trips := 0
		for term, previous := o.term+2, shared.Index+tail; previous > shared.Index; trips++ {
			request := &raft.AppendEntriesRequest{RPCHeader: o.header, Term: term, PrevLogEntry: previous, PrevLogTerm: term}
			var response raft.AppendEntriesResponse
			require.NoError(t, o.link.AppendEntries("", raft.ServerAddress(o.name), request, &response))
			require.False(t, response.Success)
			previous = min(previous-1, response.LastLog) // as Raft's leader does
		}
		require.Less(t, trips, tail/10, symptom)
	})
}
