package replication

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/sequencer/peer"
	"github.com/tidewell/quayside/internal/sys/knownbug"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// history is a log of an earlier release: a command of term 2, and then a leader's first entry for each later term.
type history struct {
	command  string
	lastTerm uint64
}

// seatsWith writes such logs.
func seatsWith(t *testing.T, histories ...history) (seats []*seat, members []peer.Member) {
	var group raft.Configuration
	for i := range histories {
		_, key, _ := ed25519.GenerateKey(nil)
		s := &seat{name: fmt.Sprint("s", i), dir: t.TempDir(), listen: must(serve.FreeAddress()), key: key}
		seats, members = append(seats, s), append(members, peer.Member{Name: s.name, Address: s.listen, Key: [32]byte(key[32:])})
		group.Servers = append(group.Servers, raft.Server{ID: raft.ServerID(s.name), Address: raft.ServerAddress(s.name)})
	}
	for i, h := range histories {
		entries := []*raft.Log{
			{Index: 1, Term: 1, Type: raft.LogConfiguration, Data: raft.EncodeConfiguration(group)},
			{Index: 2, Term: 2, Data: []byte(h.command)},
		}
		for term := uint64(3); term <= h.lastTerm; term++ {
			entries = append(entries, &raft.Log{Index: term, Term: term, Type: raft.LogNoop})
		}
		disk := must(openStore(seats[i].dir, 100, nil))
		check(disk.StoreLogs(entries))
		check(disk.Close())
	}
	return seats, members
}

// disowns starts three nodes on such logs. It reports whether one that has command disowns its log, or else all those add to it.
func disowns(t *testing.T, command string, histories ...history) (disowned bool) {
	seats, members := seatsWith(t, histories...)
	for _, s := range seats {
		s.start(t, members)
	}
	require.Eventually(t, func() bool {
		added := true
		for i, s := range seats {
			if histories[i].command == command {
				added = s.end() > histories[i].lastTerm && added
				disowned = disowned || s.stray.Load()
			}
		}
		return added || disowned
	}, time.Minute, time.Millisecond)
	return disowned
}

func TestTwoHistoriesOfAnEarlierReleaseAreToldApart(t *testing.T) {
	t.Parallel()
	require.True(t, disowns(t, "abandoned", history{"abandoned", 3}, history{"current", 4}, history{"current", 4}), "the logs differ")
}

func TestOfTwoHistoriesOfAnEarlierReleaseTheMajoritysIsKept(t *testing.T) {
	t.Parallel()
	const symptom = "the abandoned log won"
	knownbug.Expect(t, knownbug.Bug{ID: "SE13", Symptom: symptom}, func(t *testing.T) {
		require.False(t, disowns(t, "current", history{"current", 3}, history{"current", 3}, history{"abandoned", 4}), symptom)
	})
}

// followUncompared stands in for the earlier release, in which Raft alone decides whether an append fits.
func followUncompared(ctx context.Context, m *Member) {
	link := raft.NewNetworkTransportWithConfig(&raft.NetworkTransportConfig{Stream: m.streams, Timeout: rpcTimeout, Logger: quiet})
	defer link.Close()
	config := raft.DefaultConfig()
	config.LocalID, config.Logger, config.NoLegacyTelemetry = raft.ServerID(m.Network.Self()), quiet, true
	config.HeartbeatTimeout, config.ElectionTimeout = time.Hour, time.Hour
	r := must(raft.NewRaft(config, bulky{}, m.store, m.store, m.store.snapshots, link))
	m.raft.Store(r)
	<-ctx.Done()
	stopped := r.Shutdown()
	m.streams.close()
	check(stopped.Error())
}

func TestALeaderDoesNotBuildOnAnotherHistoryAtANodeOfTheEarlierRelease(t *testing.T) {
	t.Parallel()
	const symptom = "the logs differ"
	knownbug.Expect(t, knownbug.Bug{ID: "SE13", Symptom: symptom}, func(t *testing.T) {
		seats, members := seatsWith(t, history{"abandoned", 3}, history{"current", 4}, history{"current", 4})
		restored := seats[0]
		restored.run = followUncompared
		for _, s := range seats {
			s.start(t, members)
		}
		require.Eventually(t, func() bool { return seats[1].end() > 4 && seats[2].end() > 4 }, time.Minute, time.Millisecond)
		_, differ := within(time.Minute, func() bool {
			var command raft.Log
			return restored.end() > 3 && restored.store.GetLog(2, &command) == nil && string(command.Data) == "abandoned"
		})
		require.False(t, differ, symptom)
	})
}

func TestALogOfAnEarlierReleaseIsKeptOnceItHasBeenCompared(t *testing.T) {
	t.Parallel()
	o := newOrphan(t)
	send := func(previous Position, entries ...*raft.Log) bool {
		request := &raft.AppendEntriesRequest{RPCHeader: o.header, Term: o.term + 1,
			PrevLogEntry: previous.Index, PrevLogTerm: previous.Term, Entries: entries}
		var response raft.AppendEntriesResponse
		check(o.link.AppendEntries("", raft.ServerAddress(o.name), request, &response))
		return response.Success
	}
	command, empty := &raft.Log{Index: 2, Term: 2, Data: []byte("current")}, &raft.Log{Index: 3, Term: 3, Type: raft.LogNoop}
	require.True(t, send(Position{1, 1}, command, empty))
	require.False(t, send(Position{3, 3}))
	require.False(t, send(Position{2, 2}, empty))
	require.True(t, send(Position{1, 1}, command))
	require.True(t, send(Position{3, 3}, &raft.Log{Index: 4, Term: o.term + 1}))
	require.Empty(t, o.stopped)
}
