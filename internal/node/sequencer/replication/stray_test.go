package replication

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/sequencer/peer"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// orphan is a real follower whose peers only report. The test speaks for its leaders, in terms above term.
type orphan struct {
	*seat
	link    *raft.NetworkTransport
	header  raft.RPCHeader
	term    uint64
	stopped chan error
}

func newOrphan(t *testing.T) *orphan {
	var seats []*seat
	var members []peer.Member
	for i := range 3 {
		_, key, _ := ed25519.GenerateKey(nil)
		s := &seat{name: fmt.Sprint("s", i), dir: t.TempDir(), listen: must(serve.FreeAddress()), key: key}
		seats, members = append(seats, s), append(members, peer.Member{Name: s.name, Address: s.listen, Key: [32]byte(key[32:])})
	}
	o := &orphan{seat: seats[0], stopped: make(chan error, 1)}
	for _, s := range seats {
		network := must(peer.New(s.name, s.key, members, "test"))
		s.Member = must(Open(Options{Dir: s.dir, Network: network, Machine: bulky{}, KeptEntries: 4, Fitness: func() uint64 { return 1 },
			Epochs: bulky{}, Stop: o.noteStop, Log: slog.New(slog.DiscardHandler)}))
		ctx, cancel := context.WithCancel(context.Background())
		listener := must(net.Listen("tcp", s.listen))
		var running sync.WaitGroup
		running.Go(func() { network.Serve(ctx, listener) })
		if s == o.seat {
			running.Go(func() { _ = s.Run(ctx, func() {}) })
		}
		s.stop = sync.OnceFunc(func() { cancel(); running.Wait(); check(s.Close()) })
		t.Cleanup(s.stop)
	}
	require.Eventually(t, func() bool { return o.Raft() != nil }, time.Minute, time.Millisecond)
	wire := &streams{network: seats[1].Network, allows: func(string) bool { return true }}
	wire.open, wire.close = context.WithCancel(t.Context())
	o.link = raft.NewNetworkTransportWithLogger(wire, 1, time.Minute, quiet)
	t.Cleanup(func() { _ = o.link.Close() })
	o.header, o.term = raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte("s1"), Addr: []byte("s1")}, o.Raft().CurrentTerm()
	return o
}

func (o *orphan) noteStop(err error) {
	select {
	case o.stopped <- err:
	default:
	}
}

// append sends count entries of term after previous, and reports whether they were taken.
func (o *orphan) append(term uint64, previous Position, count, commit uint64) bool {
	request := &raft.AppendEntriesRequest{RPCHeader: o.header, Term: term, PrevLogEntry: previous.Index, PrevLogTerm: previous.Term, LeaderCommitIndex: commit}
	for i := range count {
		request.Entries = append(request.Entries, &raft.Log{Index: previous.Index + 1 + i, Term: term})
	}
	var response raft.AppendEntriesResponse
	return o.link.AppendEntries("", raft.ServerAddress(o.name), request, &response) == nil && response.Success
}

func (o *orphan) install(at Position) bool {
	request := &raft.InstallSnapshotRequest{RPCHeader: o.header, SnapshotVersion: raft.SnapshotVersionMax, Term: at.Term, LastLogIndex: at.Index,
		LastLogTerm: at.Term, Configuration: raft.EncodeConfiguration(o.Raft().GetConfiguration().Configuration()), ConfigurationIndex: 1, Size: 1}
	var response raft.InstallSnapshotResponse
	return o.link.InstallSnapshot("", raft.ServerAddress(o.name), request, &response, bytes.NewReader([]byte{1})) == nil && response.Success
}

func TestTheAppendAfterASnapshotMayComeTwice(t *testing.T) {
	t.Parallel()
	o := newOrphan(t)
	at := Position{o.term + 1, 50}
	require.True(t, o.install(at))
	require.True(t, o.append(at.Term, at, 2, 0))
	require.True(t, o.append(at.Term, at, 3, 0), "as after a lost answer")
	require.True(t, o.append(at.Term, Position{at.Term, 40}, 20, 60), "from a leader that has an earlier snapshot")
	require.Equal(t, uint64(60), o.end())
	require.Equal(t, uint64(60), o.Raft().CommitIndex())
	require.Empty(t, o.stopped)
}

func TestALogThatTheLeaderContradictsIsDisowned(t *testing.T) {
	t.Parallel()
	first := Position{1, 1}
	for name, contradict := range map[string]func(o *orphan) bool{
		"a shorter log":              func(o *orphan) bool { return o.append(o.term+3, first, 1, 0) },
		"a longer one of older term": func(o *orphan) bool { return o.append(o.term+3, Position{o.term + 1, 15}, 1, 0) },
		"an earlier snapshot":        func(o *orphan) bool { return o.install(Position{o.term + 3, 5}) },
		"a snapshot within its tail": func(o *orphan) bool { return o.install(Position{o.term + 3, 15}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := newOrphan(t)
			require.True(t, o.append(o.term+2, first, 20, 10))
			require.False(t, o.append(o.term+1, first, 1, 0))
			require.Empty(t, o.stopped, "a deposed leader's word counts for nothing")
			require.False(t, contradict(o))
			require.Len(t, o.stopped, 1)
			require.ErrorIs(t, <-o.stopped, ErrStrayLog)
			o.stop()
			require.NoDirExists(t, o.dir)
		})
	}
}

func TestALogIsDisownedAtAStartOnlyIfItsPeersRuleItOut(t *testing.T) {
	const now = countedTerms + 100
	for _, c := range []struct {
		end   Position
		past  memory
		stray bool
	}{
		{Position{now + 1, 9}, memory{term: now, floor: Position{now, 5}, sure: true}, true},
		{Position{now + 1, 9}, memory{term: now, floor: Position{now, 5}}, false},
		{Position{now, 9}, memory{term: now, floor: Position{now - 1, 5}, sure: true}, false},
		{Position{1, 1}, memory{term: now, floor: Position{now, 5}}, false},
	} {
		require.Equal(t, c.stray, checkBranch(c.end, c.past) != nil, "%+v", c)
	}
}

func TestASnapshotThatCannotBeKeptStopsTheNode(t *testing.T) {
	t.Parallel()
	o := newOrphan(t)
	check(os.MkdirAll(filepath.Join(o.dir, "snapshot", "in the way"), 0o700))
	require.False(t, o.install(Position{o.term + 1, 50}))
	require.Len(t, o.stopped, 1)
	require.ErrorContains(t, <-o.stopped, o.dir)
}
