// Package replication runs one member of the sequencers' Raft group, and makes it
// safe to start on an empty or old disk.
//
// Raft assumes that a node never forgets. Say A and C hold an entry, so it is
// committed, and C restarts from last night's backup. If A is slow, C elects B,
// and the entry is lost. Or C has forgotten that A was deposed, and helps it to
// commit a rival entry. C cannot tell a backup from its own disk, so it treats
// every start alike:
//
//  1. Before it speaks Raft, it asks both peers for their term and the end of
//     their log. They answer even while they are starting themselves.
//  2. It moves to the highest term, and abstains in it. Any vote that it gave
//     went to a peer who had stored that term first.
//  3. The best log is its floor. Until its own log gets there, it neither stands
//     nor votes for a log below the floor. Any entry that it confirmed is also
//     at a peer, so it votes at least as strictly as if it remembered.
//
// This is the recovery of Viewstamped Replication. While one peer is absent, a node
// makes a pledge to the other, and that peer's report is then enough for step 1.
//
// It holds while one disk at a time goes back. When more may have, the next leader
// learns so from [Member.Unbroken]. The first start is no special case:
// every empty node writes the same first entry, and follows the same steps.
// A disk from before such a loss is found out, and replaced: see [ErrStrayLog].
package replication

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewell/quayside/internal/node/sequencer/peer"
	"github.com/tidewell/quayside/internal/sys/disk"
)

const (
	// writesPerElection scales the timeout to a slow disk: a vote takes three
	// synced writes at each end.
	writesPerElection = 8
	// commitNotice is how soon Raft itself tells an idle follower of a commit. See [transport.tellCommit].
	commitNotice = 10 * time.Millisecond

	// One append is in flight at a time, so a far follower needs large ones to catch up.
	entriesPerAppend = 512
	cachedEntries    = 512
	// segmentBytesPerEntry makes the kept entries of a busy log fill a few files.
	segmentBytesPerEntry = 8 << 10
	snapshotInterval     = 5 * time.Second
	// usualEntryRate is how many come each second from a leader that gathers its batches.
	usualEntryRate = 250
)

// DefaultKeptEntries is some 16 seconds of a busy log.
const DefaultKeptEntries = 4096

// Options is what a member is made of.
type Options struct {
	Dir     string
	Network *peer.Network
	Machine raft.FSM
	// KeptEntries is how many entries call for a snapshot, and how many are kept
	// behind one. It must be more than a leader ever leaves uncommitted.
	// When they come faster than usual they are smaller, and it rises in proportion.
	KeptEntries uint64
	// LeastTimeout is for tests whose leader must outlast a busy machine's pauses.
	LeastTimeout time.Duration
	// Fitness is passed to peers in a [Report], to help them choose a leader.
	Fitness func() uint64
	Epochs  Epochs
	// Unposted compares an old log with the ledger. See [OldLog].
	Unposted func(context.Context, Replay) (Unposted, error)
	// Stop is called if the disk fails. The node must then end Run's context.
	Stop func(error)
	Log  *slog.Logger
}

// Member is this node's seat in the group.
type Member struct {
	Options
	store   *store
	streams *streams
	logger  hclog.Logger
	timeout time.Duration             // see [timeoutFor]; set before Raft starts
	raft    atomic.Pointer[raft.Raft] // nil until the peers have been heard
	link    *transport                // set before raft is
	floor   atomic.Pointer[Position]
	doubt   atomic.Pointer[string]
	called  atomic.Pointer[call]
	aside   atomic.Bool           // the node neither leads nor stands, for its slow disk
	stray   atomic.Pointer[error] // see [ErrStrayLog]

	oldLog   atomic.Pointer[OldLog]
	unposted Unposted // of that log

	contacts map[string]*contact // by name
	unused   uint64              // see [unusedTerm]
	word     word
	lineage  lineage
}

// Open opens the member's disk and adds its protocols to the network.
func Open(options Options) (*Member, error) {
	m := &Member{Options: options, logger: raftLogger(options.Log), contacts: map[string]*contact{}}
	for _, name := range m.Network.Others() {
		m.contacts[name] = new(contact)
	}
	m.lineage.FSM = m.Machine
	if err := m.openStore(); err != nil {
		return nil, err
	}
	term, _ := m.store.GetUint64([]byte(termKey)) // which is in memory
	m.unused = unusedTerm(term)
	if len(m.Network.Others()) > 0 {
		m.store.leading = func() bool { return m.raft.Load() != nil && m.raft.Load().State() == raft.Leader }
	}
	m.doubt.Store(new("this node is comparing logs with its peers"))
	m.streams = &streams{network: m.Network, allows: m.speaksWith, vet: m.checkRelease, incoming: make(chan net.Conn)}
	m.streams.open, m.streams.close = context.WithCancel(context.Background())
	m.Network.Handle(reportProtocol, m.serveReport)
	m.Network.Handle(raftProtocol, func(ctx context.Context, conn net.Conn) {
		if m.raft.Load() != nil {
			m.streams.serve(ctx, conn)
		}
	})
	return m, nil
}

// openStore drops a log that is damaged, since a node can start on an empty disk as on any other.
func (m *Member) openStore() (err error) {
	segmentBytes := int(m.KeptEntries) * segmentBytesPerEntry
	m.store, err = openStore(m.Dir, segmentBytes, m.Stop)
	if !errors.Is(err, disk.ErrDamaged) || len(m.Network.Others()) == 0 {
		return err
	}
	m.Log.Error("this node's Raft log is damaged, so it will copy its peers'; check the disk", "cause", errors.Unwrap(err).Error())
	if err := disk.RemoveAll(m.Dir); err != nil {
		return err
	}
	m.store, err = openStore(m.Dir, segmentBytes, m.Stop)
	return err
}

// Close releases the disk. Run, and the network, must have ended.
func (m *Member) Close() error {
	err, stray := m.store.Close(), m.stray.Load()
	switch {
	case err != nil || stray == nil:
		return err
	case errors.Is(*stray, errOldLog):
		return setAside(m.Dir)
	}
	return disk.RemoveAll(m.Dir)
}

// Run takes part in the group until ctx ends. It calls changed whenever the
// leader may have changed.
func (m *Member) Run(ctx context.Context, changed func()) error {
	if err := m.settleOldLog(ctx); err != nil {
		return err
	}
	past, err := m.recall(ctx)
	if err != nil {
		return err
	}
	m.floor.Store(&past.floor)
	m.timeout = max(m.LeastTimeout, timeoutFor(m.roundTrip(ctx, past.heard)))
	link := &transport{member: m, rpcs: make(chan raft.RPC, queuedRPCs)}
	link.NetworkTransport = raft.NewNetworkTransportWithConfig(&raft.NetworkTransportConfig{
		Stream: m.streams, MaxPool: idleConnections, Timeout: rpcTimeout, Logger: m.logger,
		// Raft's pipeline can deadlock when a follower fails with two appends in
		// flight, and then the leader never sends that follower anything again.
		MaxRPCsInFlight: 1,
	})
	defer link.Close()
	r, err := m.start(link, past)
	if err != nil {
		return err
	}
	news := make(chan raft.Observation, 1)
	r.RegisterObserver(raft.NewObserver(news, false, nil))
	m.link = link
	m.raft.Store(r)

	var helpers sync.WaitGroup
	defer helpers.Wait()
	helpers.Go(func() { link.screen(ctx) })
	helpers.Go(func() { m.catchUp(ctx) })
	helpers.Go(func() { m.watchDisk(ctx) })
	helpers.Go(func() { m.store.keepSynced(ctx) })
	if others := m.Network.Others(); len(others) == 2 { // a larger group starts without one of its members as it is
		helpers.Go(func() { m.keepPledge(ctx, others[0], others[1]) })
		helpers.Go(func() { m.keepPledge(ctx, others[1], others[0]) })
		helpers.Go(func() { m.succeed(ctx, others[0], others[1]) })
	}
	var growth growth
	for tick := time.Tick(nearTimeout); ctx.Err() == nil; changed() {
		select {
		case <-news:
		case <-tick:
			m.retune(r, growth.rate(r.LastIndex(), time.Now()))
		case <-ctx.Done():
		}
	}
	stopped := r.Shutdown()
	m.streams.close()
	return stopped.Error()
}

func (m *Member) start(link *transport, past memory) (*raft.Raft, error) {
	config := raft.DefaultConfig()
	config.LocalID, config.Logger, config.NoLegacyTelemetry = raft.ServerID(m.Network.Self()), m.logger, true
	config.HeartbeatTimeout, config.ElectionTimeout, config.LeaderLeaseTimeout = m.fallback(), m.fallback(), m.timeout
	config.CommitTimeout, config.MaxAppendEntries, config.BatchApplyCh = commitNotice, entriesPerAppend, true
	config.SnapshotInterval, config.SnapshotThreshold, config.TrailingLogs = snapshotInterval, m.KeptEntries, m.KeptEntries

	var group raft.Configuration
	for _, name := range slices.Sorted(slices.Values(append(m.Network.Others(), m.Network.Self()))) {
		group.Servers = append(group.Servers, raft.Server{ID: raft.ServerID(name), Address: raft.ServerAddress(name)})
	}
	term, end, err := m.store.standing()
	if err != nil {
		return nil, m.store.damaged(err)
	}
	if err := checkBranch(end, past); err != nil {
		return nil, m.disown(err)
	}
	if end.Index == 0 {
		// Raft's own bootstrap writes the term first, and cannot finish after a crash.
		first := &raft.Log{Index: 1, Term: 1, Type: raft.LogConfiguration, Data: raft.EncodeConfiguration(group)}
		if err := m.store.StoreLog(first); err != nil {
			return nil, err
		}
	}
	term = max(term, past.term, end.Term, 1)
	// A new term deposes whoever leads, for it may have been deposed in one that this node has forgotten.
	// It also lifts a group that is being upgraded above its old branches' dates.
	if !past.sure || term < rankedTerms {
		term = past.newTerm(term)
	}
	m.lineage.begin(term, past.sure)
	if err := m.store.abstainThrough(term); err != nil {
		return nil, fmt.Errorf("cannot write the Raft log in %s: %w", m.Dir, err)
	}
	cache, err := raft.NewLogCache(cachedEntries, &rereads{LogStore: m.store})
	if err != nil {
		return nil, err
	}
	link.entries = cache
	m.store.snapshots.failed = func(err error) { m.Stop(fmt.Errorf("cannot use the Raft snapshot in %s: %w", m.Dir, err)) }
	r, err := raft.NewRaft(config, &m.lineage, cache, m.store, m.store.snapshots, link)
	if err != nil {
		return nil, m.store.damaged(err)
	}
	if stored := r.GetConfiguration().Configuration(); !slices.Equal(stored.Servers, group.Servers) {
		err := fmt.Errorf("it belongs to the peers %v, and node.toml names %v, so one of the two is wrong", stored.Servers, group.Servers)
		return nil, errors.Join(m.store.damaged(err), r.Shutdown().Error())
	}
	return r, nil
}

// retune keeps elections from timing out while the votes are being written, and small entries from meaning frequent snapshots.
func (m *Member) retune(r *raft.Raft, entryRate float64) {
	config := r.ReloadableConfig()
	kept := uint64(float64(m.KeptEntries) * max(1, entryRate/usualEntryRate))
	config.SnapshotThreshold, config.TrailingLogs = kept, kept
	config.ElectionTimeout = max(m.fallback(), writesPerElection*m.store.writeTime())
	_ = r.ReloadConfig(config) // valid, as it is no less than the heartbeat timeout
}

// Raft returns the running Raft, or nil while the node waits for its peers.
func (m *Member) Raft() *raft.Raft { return m.raft.Load() }

// Leader returns the name of the leader, or "" if this node knows none.
func (m *Member) Leader() string {
	if r := m.raft.Load(); r != nil {
		if _, id := r.LeaderWithID(); string(id) != m.Network.Self() || !m.aside.Load() {
			return string(id)
		}
	}
	return ""
}

// Role is Raft's, which must be running. But a leader that has stood aside follows, though a frozen disk keeps Raft from saying so.
func (m *Member) Role() raft.RaftState {
	if m.aside.Load() {
		return raft.Follower
	}
	return m.raft.Load().State()
}

// Leads reports whether this node believes that it is the leader of term.
func (m *Member) Leads(term uint64) bool {
	r := m.raft.Load()
	return r != nil && m.Role() == raft.Leader && r.CurrentTerm() == term
}

// Doubt says why the node does not yet trust its own log, or is "" once it does.
func (m *Member) Doubt() string {
	if doubt := m.doubt.Load(); doubt != nil {
		return *doubt
	}
	return ""
}

// Metrics returns the member's measurements of its disk.
func (m *Member) Metrics() prometheus.Collector { return m.store.syncTime }

// Stall returns how long the disk has been busy with one sync.
func (m *Member) Stall() time.Duration { return m.store.stalledFor() }
