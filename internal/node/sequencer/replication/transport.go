package replication

import (
	"bytes"
	"errors"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tidewell/quayside/internal/node/sequencer/peer"
	"github.com/tidewell/quayside/internal/sys/stage"
)

const (
	raftProtocol peer.Protocol = "raft"

	// rpcTimeout is how long a peer may be silent within a call.
	rpcTimeout = 3 * time.Second
	// idleConnections to each peer are kept: for appends, heartbeats and news of commits. All go stale when it restarts.
	idleConnections = 3
	appendRetry     = 50 * time.Millisecond
	// appendBytes crosses a link of 20 Mbit/s within rpcTimeout.
	appendBytes = 4 << 20
	// queuedRPCs may wait for Raft's main loop.
	queuedRPCs = 16
)

var (
	errBelowFloor = errors.New("the candidate's log may lack accepted transactions")
	errStalled    = errors.New("the disk is stalled")
)

// transport keeps candidates below the floor out of elections, in both
// directions, and changes how Raft treats heartbeats and absent followers.
type transport struct {
	*raft.NetworkTransport
	member  *Member
	entries raft.LogStore // as Raft reads them
	rpcs    chan raft.RPC
}

func (t *transport) Consumer() <-chan raft.RPC { return t.rpcs }

func (t *transport) admits(request any) bool {
	floor := *t.member.floor.Load()
	switch r := request.(type) {
	case *raft.RequestVoteRequest:
		return !Position{r.LastLogTerm, r.LastLogIndex}.before(floor)
	case *raft.RequestPreVoteRequest:
		return !Position{r.LastLogTerm, r.LastLogIndex}.before(floor)
	default:
		return true
	}
}

// SetHeartbeatHandler declines Raft's handler, which changes the term and role
// beside the main loop with no lock. Ours changes nothing. It answers the
// current leader at once, so that a slow append does not look like a dead
// follower, and leaves the rest to the main loop.
func (t *transport) SetHeartbeatHandler(func(raft.RPC)) {
	t.NetworkTransport.SetHeartbeatHandler(func(rpc raft.RPC) {
		request, r := rpc.Command.(*raft.AppendEntriesRequest), t.member.raft.Load()
		t.member.noteCall(request)
		if r != nil && r.CurrentTerm() == request.Term {
			rpc.Respond(&raft.AppendEntriesResponse{Term: request.Term, LastLog: r.LastIndex(), Success: true}, nil)
			rpc.RespChan = make(chan raft.RPCResponse, 1)
		}
		select {
		case t.rpcs <- rpc:
		default:
			rpc.Respond(nil, errStalled)
		}
	})
}

func (t *transport) RequestVote(id raft.ServerID, to raft.ServerAddress, request *raft.RequestVoteRequest, response *raft.RequestVoteResponse) error {
	err := t.canvass(request, func() error { return t.NetworkTransport.RequestVote(id, to, request, response) })
	if err == nil && response.Granted && bytes.Equal(response.Peers, sureVote) {
		t.member.lineage.countVote(request.Term, id)
	}
	return err
}

func (t *transport) RequestPreVote(id raft.ServerID, to raft.ServerAddress, request *raft.RequestPreVoteRequest, response *raft.RequestPreVoteResponse) error {
	return t.canvass(request, func() error { return t.NetworkTransport.RequestPreVote(id, to, request, response) })
}

// canvass asks for a vote, past any stale connections, each of which would cost an election.
func (t *transport) canvass(request any, send func() error) error {
	if !t.admits(request) {
		return errBelowFloor
	}
	if t.member.aside.Load() {
		return errStalled
	}
	err := send()
	for try := 0; err != nil && try < idleConnections; try++ {
		err = send()
	}
	return err
}

// AppendEntries retries at a steady pace while this node leads. Raft's own
// back-off grows to 10 s, for which a follower that is back would be no help.
func (t *transport) AppendEntries(id raft.ServerID, to raft.ServerAddress, request *raft.AppendEntriesRequest, response *raft.AppendEntriesResponse) error {
	heartbeat := request.PrevLogEntry == 0 && len(request.Entries) == 0
	if t.member.aside.Load() {
		return errStalled
	}
	if (Position{request.PrevLogTerm, request.PrevLogEntry}).old() {
		// The peer may have just started on a release that would take this for an entry of its own history.
		if _, err := t.member.ask(t.member.streams.open, string(to), nil); errors.Is(err, errOldRelease) {
			return err
		}
	}
	request.Entries = fitting(request.Entries) // Raft reads from the request how far the follower has come
	if len(request.Entries) > 0 {
		defer stage.Start("replicate").Wait("follower").Stop()
	}
	for {
		err := t.NetworkTransport.AppendEntries(id, to, request, response)
		if count := len(request.Entries); err == nil && count > 0 {
			last := request.Entries[count-1]
			if err = t.member.store.awaitSynced(t.member.streams.open, last.Index); err == nil && response.Success {
				go t.tellCommit(id, to, &raft.AppendEntriesRequest{RPCHeader: request.RPCHeader, Term: request.Term,
					PrevLogEntry: last.Index, PrevLogTerm: last.Term, LeaderCommitIndex: last.Index})
			}
			return err
		}
		if err == nil || heartbeat || !t.member.Leads(request.Term) {
			return err
		}
		time.Sleep(appendRetry)
	}
}

// tellCommit tells a follower that the entry which it has just confirmed is committed, once it is, unless another follows
// that will. Raft would wait 10 to 20 ms, which on a quiet chain was most of an order's way to a relay's book.
// The request is one that Raft could have sent, and Raft needs nothing of its answer.
func (t *transport) tellCommit(id raft.ServerID, to raft.ServerAddress, notice *raft.AppendEntriesRequest) {
	const poll = 250 * time.Microsecond
	r := t.member.raft.Load()
	for try := 0; r != nil && try < int(commitNotice/poll) && r.LastIndex() == notice.PrevLogEntry; try++ {
		time.Sleep(poll)
		if r.CommitIndex() < notice.PrevLogEntry {
			continue
		}
		// The term is read last. In a later one, that index could be another entry's.
		if t.member.Leads(notice.Term) && r.LastIndex() == notice.PrevLogEntry {
			_ = t.NetworkTransport.AppendEntries(id, to, notice, new(raft.AppendEntriesResponse))
		}
		return
	}
}

// fitting returns the first entries, through the one that reaches appendBytes.
func fitting(entries []*raft.Log) []*raft.Log {
	size := 0
	for i, entry := range entries {
		size += len(entry.Data)
		if size >= appendBytes {
			return entries[:i+1]
		}
	}
	return entries
}
