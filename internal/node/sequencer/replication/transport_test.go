package replication

import (
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"
)

func TestAnIdleFollowerIsToldOfACommitOnlyByTheLeaderThatMadeIt(t *testing.T) {
	config, logs := raft.DefaultConfig(), raft.NewInmemStore()
	config.LocalID, config.Logger = "leader", quiet
	config.HeartbeatTimeout, config.ElectionTimeout, config.LeaderLeaseTimeout = 10*time.Millisecond, 10*time.Millisecond, 10*time.Millisecond
	_, own := raft.NewInmemTransport("leader")
	r := must(raft.NewRaft(config, &raft.MockFSM{}, logs, logs, raft.NewInmemSnapshotStore(), own))
	defer func() { check(r.Shutdown().Error()) }()
	check(r.BootstrapCluster(raft.Configuration{Servers: []raft.Server{{ID: "leader", Address: "leader"}}}).Error())
	<-r.LeaderCh()
	check(r.Barrier(0).Error())
	term, last := r.CurrentTerm(), r.LastIndex()

	follower := must(raft.NewTCPTransportWithLogger("127.0.0.1:0", nil, 1, time.Minute, quiet))
	defer follower.Close()
	link := &transport{NetworkTransport: must(raft.NewTCPTransportWithLogger("127.0.0.1:0", nil, 1, time.Minute, quiet)),
		member: &Member{store: filled(t, t.TempDir(), nil, 1, last), streams: &streams{open: t.Context()}}}
	defer link.Close()
	link.member.raft.Store(r)
	heard := make(chan *raft.AppendEntriesRequest, 4)
	go func() {
		for range 2 {
			rpc := <-follower.Consumer()
			heard <- rpc.Command.(*raft.AppendEntriesRequest)
			rpc.Respond(&raft.AppendEntriesResponse{Term: term, Success: true}, nil)
		}
	}()
	for _, at := range []Position{{term - 1, last}, {term, last - 1}, {term, last + 1}} {
		link.tellCommit("f", follower.LocalAddr(), &raft.AppendEntriesRequest{Term: at.Term, PrevLogEntry: at.Index, LeaderCommitIndex: at.Index})
		require.Empty(t, heard, at)
	}
	request := &raft.AppendEntriesRequest{Term: term, Entries: []*raft.Log{{Index: last, Term: term}}}
	check(link.AppendEntries("f", follower.LocalAddr(), request, new(raft.AppendEntriesResponse)))
	<-heard
	notice := <-heard
	require.Equal(t, []uint64{term, term, last, last}, []uint64{notice.Term, notice.PrevLogTerm, notice.PrevLogEntry, notice.LeaderCommitIndex})
}
