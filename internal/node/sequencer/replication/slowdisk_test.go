package replication

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/sequencer/peer"
	"github.com/tidewell/quayside/internal/sys/disk/disktest"
)

func startGroup(t *testing.T) []*Member { return startGroupWith(t, func(int) {}) }

// startGroupWith calls before with each member's number, when it already answers its peers and has yet to ask them.
func startGroupWith(t *testing.T, before func(int)) []*Member {
	return startGroupOn(t, 3, func(int) string { return t.TempDir() }, before)
}

func startGroupOn(t *testing.T, size int, dir func(int) string, before func(int)) (members []*Member) {
	var group []peer.Member
	var listeners []net.Listener
	key := func(i int) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(append(make([]byte, 31), byte(i))) }
	for i := range size {
		listeners = append(listeners, must(net.Listen("tcp", "127.0.0.1:0")))
		group = append(group, peer.Member{Name: fmt.Sprint(i), Address: listeners[i].Addr().String(), Key: [32]byte(key(i)[32:])})
	}
	for i := range group {
		network := must(peer.New(group[i].Name, key(i), group, "test"))
		m := must(Open(Options{Dir: dir(i), Network: network, Machine: &raft.MockFSM{}, KeptEntries: DefaultKeptEntries,
			Epochs: bulky{}, Fitness: func() uint64 { return 0 }, Stop: func(err error) { t.Error(err) }, Log: slog.New(slog.DiscardHandler)}))
		ctx, stop := context.WithCancel(t.Context())
		var parts sync.WaitGroup
		parts.Go(func() { network.Serve(ctx, listeners[i]) })
		parts.Go(func() {
			before(i)
			_ = m.Run(ctx, func() {})
		})
		t.Cleanup(func() {
			stop()
			parts.Wait()
			check(m.Close())
		})
		members = append(members, m)
	}
	return members
}

func TestLeaderWithASlowDiskStandsAside(t *testing.T) {
	members, slow := startGroup(t), -1
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		switch leader := slices.IndexFunc(members, func(m *Member) bool { return m.store.leading() }); {
		case slow < 0:
			slow = leader
		case leader >= 0 && leader != slow:
			return
		default:
			members[slow].store.lastSync.Store(int64(time.Minute))
		}
	}
	t.Fatalf("node %d kept the lead", slow)
}

func TestLeaderWhoseWritesAreBlockedStandsAside(t *testing.T) { blockLeader(t, 3, 1) }

func TestLeaderOfFiveStandsAsideThoughAnotherIsBlockedToo(t *testing.T) { blockLeader(t, 5, 2) } // SQ107

func blockLeader(t *testing.T, size, blocked int) {
	disks := make([]*disktest.Freezer, size)
	members := startGroupOn(t, size, func(i int) string {
		dir := t.TempDir()
		disks[i] = disktest.Freezable(t, dir)
		return dir
	}, func(int) {})
	leaderBesides := func(old int) (leader int) {
		require.Eventually(t, func() bool {
			leader = slices.IndexFunc(members, func(m *Member) bool { return m.store.leading() && (old < 0 || m != members[old]) })
			return leader >= 0
		}, time.Minute, 10*time.Millisecond, "no node but %d took the lead", old)
		return leader
	}
	stuck := leaderBesides(-1)
	for i := range blocked {
		t.Cleanup(disks[(stuck+i)%size].Freeze())
	}
	go members[stuck].raft.Load().Apply([]byte("a payment"), 0)
	leaderBesides(stuck)
	require.Eventually(t, func() bool { return members[stuck].Role() != raft.Leader }, time.Minute, 10*time.Millisecond, "it still says that it leads")
}

func TestALeaderWhoseEntriesDoNotCommitStandsAside(t *testing.T) { // SQ117
	var disks [3]*disktest.Freezer
	members := startGroupOn(t, len(disks), func(i int) string {
		dir := t.TempDir()
		disks[i] = disktest.Freezable(t, dir)
		return dir
	}, func(int) {})
	var leader int
	require.Eventually(t, func() bool {
		leader = slices.IndexFunc(members, func(m *Member) bool { return m.store.leading() && m.Raft().Barrier(0).Error() == nil })
		return leader >= 0
	}, time.Minute, 10*time.Millisecond)
	t.Cleanup(disks[(leader+1)%3].Freeze())
	t.Cleanup(disks[(leader+2)%3].Freeze())
	go members[leader].Raft().Apply([]byte("a payment"), 0)
	require.Eventually(t, func() bool { return members[leader].Role() != raft.Leader }, time.Minute, 10*time.Millisecond)
}
