package replication

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/sequencer/peer"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// history is a log of an earlier release: commands of term 2, in one entry, and then a leader's first entry for each later term.
type history struct {
	command  string // its unposted frames, or "stale" if it lacks the ledger's last chunk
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

// commands is a state machine that reads a [history].
type commands struct {
	bulky
	Unposted
}

func (c *commands) Apply(entry *raft.Log) any {
	c.Fits = string(entry.Data) != "stale"
	for frame := range strings.FieldsSeq(string(entry.Data)) {
		c.Frames = append(c.Frames, []byte(frame))
	}
	return nil
}

func unpostedCommands(_ context.Context, replay Replay) (Unposted, error) {
	var c commands
	err := replay(&c)
	return c.Unposted, err
}

func (s *seat) command() string {
	var entry raft.Log
	_ = s.store.GetLog(2, &entry) // a log that lacks it has no command
	return string(entry.Data)
}

func (s *seat) goesOn() bool {
	_, end, _ := s.store.standing()
	return end.Term >= countedTerms
}

// converge starts a node again once it has disowned its log, as the sequencer does. It returns the command that all end with.
func converge(t *testing.T, seats []*seat, members []peer.Member) string {
	require.Eventually(t, func() bool {
		done := true
		for _, s := range seats {
			if s.stray.Load() != nil {
				s.stop()
				require.DirExists(t, s.dir+".old-1")
				s.start(t, members)
			}
			done = done && s.goesOn()
		}
		return done
	}, time.Minute, time.Millisecond)
	for _, s := range seats {
		require.Equal(t, seats[0].command(), s.command())
	}
	return seats[0].command()
}

func startAll(t *testing.T, histories ...history) ([]*seat, []peer.Member) {
	seats, members := seatsWith(t, histories...)
	for _, s := range seats {
		s.start(t, members)
	}
	return seats, members
}

func TestOfOldLogsTheOneWithEveryUnpostedFrameIsKept(t *testing.T) {
	t.Parallel()
	for name, histories := range map[string][]history{
		"an abandoned log of a higher term": {{"a b", 3}, {"a b", 3}, {"stale", 4}},
		"an abandoned log of a lower term":  {{"stale", 3}, {"a b", 4}, {"a b", 4}},
		"two abandoned logs":                {{"stale", 5}, {"stale", 5}, {"a b", 3}},
		"followers that lag":                {{"a", 4}, {"a b", 3}, {"", 4}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			seats, members := startAll(t, histories...)
			require.Equal(t, "a b", converge(t, seats, members))
		})
	}
}

func TestOldLogsThatBothFitTheLedgerWaitForTheOperator(t *testing.T) {
	t.Parallel()
	seats, members := startAll(t, history{"a b", 3}, history{"a b", 3}, history{"x y z", 4})
	for _, s := range seats {
		require.Eventually(t, func() bool { return strings.Contains(s.Doubt(), "move data/raft away") }, time.Minute, time.Millisecond)
	}
	for _, s := range seats {
		require.Nil(t, s.Raft())
	}
	seats[2].stop()
	check(setAside(seats[2].dir))
	seats[2].start(t, members)
	require.Equal(t, "a b", converge(t, seats, members))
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

func TestANodeOfTheEarlierReleaseIsSentNothing(t *testing.T) {
	t.Parallel()
	seats, members := startAll(t, history{"a b", 3}, history{"a b", 3}, history{"a b", 3})
	converge(t, seats, members)
	require.Eventually(t, func() bool { return seats[0].leads() || seats[1].leads() || seats[2].leads() }, time.Minute, time.Millisecond)
	restored := seats[slices.IndexFunc(seats, func(s *seat) bool { return !s.leads() })]
	leader := seats[slices.IndexFunc(seats, (*seat).leads)]
	restored.stop()
	backups, _ := seatsWith(t, history{"x y", 3}, history{}, history{})
	restored.dir, restored.run, restored.outdated = backups[0].dir, followUncompared, true
	restored.start(t, members)

	require.Eventually(t, leader.contacts[restored.name].outdated.Load, time.Minute, time.Millisecond)
	leader.contacts[restored.name].outdated.Store(false) // as when Raft is the first to find it back
	_, err := leader.streams.Dial(raft.ServerAddress(restored.name), time.Minute)
	require.Error(t, err)
	leader.write(2)
	_, silent := leader.Survey(t.Context())
	require.Contains(t, strings.Join(silent, ""), "before 0.2.0")
	require.EqualValues(t, 3, restored.end())
}
