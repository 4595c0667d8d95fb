package replication

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tidewell/quayside/internal/node/sequencer/peer"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

type bulky struct{}

func (bulky) Apply(*raft.Log) any                 { return true }
func (bulky) Snapshot() (raft.FSMSnapshot, error) { return bulky{}, nil }
func (bulky) Restore(io.ReadCloser) error         { return nil }
func (bulky) Release()                            {}
func (bulky) Epoch() (Epoch, bool)                { return Epoch{}, true }
func (bulky) End(context.Context, uint64)         {}

func (bulky) Persist(sink raft.SnapshotSink) error {
	must(sink.Write(make([]byte, 200<<10)))
	return sink.Close()
}

// seat is a real member behind a proxy. Once armed, the proxy passes so many bytes of the next
// large burst, which is a snapshot, and delays the rest of that one connection until release.
type seat struct {
	*Member
	name, dir, listen string
	key               ed25519.PrivateKey
	stop              func()
	run               func(context.Context, *Member) // in place of [Member.Run]
	outdated          bool                           // it reports as releases before 0.2.0 did
	armed             atomic.Bool
	pass              int
	held, release     chan struct{}
}

func (s *seat) proxy(t *testing.T) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			from, err := listener.Accept()
			if err != nil {
				return
			}
			go s.carry(from)
		}
	}()
	return listener.Addr().String()
}

func (s *seat) carry(from net.Conn) {
	defer from.Close()
	to, err := net.Dial("tcp", s.listen)
	if err != nil {
		return
	}
	defer to.Close()
	go func() { _, _ = io.Copy(from, to); _ = from.Close() }()
	for buffer := make([]byte, 1<<20); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		data := buffer[:n]
		if s.armed.Load() {
			time.Sleep(10 * time.Millisecond)
			_ = from.SetReadDeadline(time.Now().Add(time.Millisecond))
			more, _ := from.Read(buffer[n:])
			_ = from.SetReadDeadline(time.Time{})
			if data = buffer[:n+more]; len(data) > 40<<10 && s.armed.Swap(false) {
				_, _ = to.Write(data[:s.pass])
				close(s.held)
				rest, _ := io.ReadAll(from) // until the sender gives up
				<-s.release
				if s.pass == 0 {
					_, _ = to.Write(append(data, rest...))
					time.Sleep(time.Second)
				}
				return
			}
		}
		_, _ = to.Write(data)
	}
}

func (s *seat) start(t *testing.T, members []peer.Member) {
	network := must(peer.New(s.name, s.key, members, "test"))
	ctx, cancel := context.WithCancel(context.Background())
	m := must(Open(Options{Dir: s.dir, Network: network, Machine: bulky{}, KeptEntries: 4, Fitness: func() uint64 { return 1 },
		Epochs: bulky{}, Unposted: unpostedCommands, Stop: func(err error) { t.Log(s.name, err); cancel() }, Log: slog.New(slog.DiscardHandler)}))
	m.LeastTimeout = 2 * time.Second
	if s.outdated {
		m.unused = 0
	}
	listener := must(net.Listen("tcp", s.listen))
	var running sync.WaitGroup
	running.Go(func() { network.Serve(ctx, listener) })
	if s.run == nil {
		s.run = func(ctx context.Context, m *Member) { _ = m.Run(ctx, func() {}) }
	}
	running.Go(func() { s.run(ctx, m) })
	s.Member, s.stop = m, sync.OnceFunc(func() { cancel(); running.Wait(); _ = m.Close() })
	t.Cleanup(s.stop)
}

func within(limit time.Duration, holds func() bool) (time.Duration, bool) {
	began := time.Now()
	for ; !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > limit {
			return limit, false
		}
	}
	return time.Since(began), true
}

func (s *seat) leads() bool { return s.Raft() != nil && s.Raft().State() == raft.Leader }
func (s *seat) end() uint64 { _, end, _ := s.store.standing(); return end.Index }
func (s *seat) write(entries int) {
	for range entries {
		check(s.Raft().Apply(make([]byte, 1000), 0).Error())
	}
}

// snapshotInFlight restarts a follower, on its own disk, after the leader has compacted what it lacks.
func snapshotInFlight(t *testing.T, pass int) (leader, lagging, third *seat) {
	var seats []*seat
	var members []peer.Member
	for i := range 3 {
		_, key, _ := ed25519.GenerateKey(nil)
		s := &seat{name: fmt.Sprint("s", i), dir: t.TempDir(), listen: must(serve.FreeAddress()), key: key,
			pass: pass, held: make(chan struct{}), release: make(chan struct{})}
		seats, members = append(seats, s), append(members, peer.Member{Name: s.name, Address: s.proxy(t), Key: [32]byte(key[32:])})
	}
	for _, s := range seats {
		s.start(t, members)
	}
	within(time.Minute, func() bool { seats = append(seats[1:], seats[0]); return seats[0].leads() })
	leader, lagging, third = seats[0], seats[1], seats[2]
	leader.write(3)
	lagging.stop()
	leader.write(100)
	check(leader.Raft().Snapshot().Error())
	lagging.armed.Store(true)
	lagging.start(t, members)
	select {
	case <-lagging.held:
	case <-time.After(20 * time.Second):
		t.Fatal("no snapshot was caught")
	}
	return leader, lagging, third
}

func TestALeaderThatVanishesInMidSnapshotIsReplaced(t *testing.T) {
	t.Parallel()
	leader, lagging, third := snapshotInFlight(t, 30<<10)
	time.Sleep(200 * time.Millisecond)
	leader.stop() // the follower sees no FIN on that connection, as after a freeze or a power loss
	_, elected := within(40*time.Second, third.leads)
	close(lagging.release)
	if took, _ := within(time.Minute, third.leads); !elected {
		t.Errorf("two live nodes of three had no leader for 40 s, and had one %v after that connection was closed", took.Round(time.Millisecond))
	}
}

func TestALateSnapshotErasesNothing(t *testing.T) {
	t.Parallel()
	leader, lagging, third := snapshotInFlight(t, 0)
	if _, ok := within(30*time.Second, func() bool { return lagging.end() >= leader.end() && lagging.Doubt() == "" }); !ok {
		t.Fatal("the second try did not arrive")
	}
	third.stop()
	leader.write(3) // committed on this follower's word alone
	if _, ok := within(30*time.Second, func() bool { return lagging.end() >= leader.end() }); !ok {
		t.Fatal("the follower lacks what it confirmed")
	}
	before := lagging.end()
	close(lagging.release)
	if _, lost := within(2*time.Second, func() bool { return lagging.end() < before }); lost {
		t.Errorf("the follower's log went back from entry %d to %d, with doubt %q", before, lagging.end(), lagging.Doubt())
	}
	leader.write(1)
}

// A follower holds a deposed leader's entries past the point to which a request matches.
func TestAFollowerDoesNotCommitAStaleTail(t *testing.T) {
	t.Parallel()
	var seats []*seat
	var members []peer.Member
	for i := range 3 {
		_, key, _ := ed25519.GenerateKey(nil)
		s := &seat{name: fmt.Sprint("s", i), dir: t.TempDir(), listen: must(serve.FreeAddress()), key: key}
		seats, members = append(seats, s), append(members, peer.Member{Name: s.name, Address: s.listen, Key: [32]byte(key[32:])})
	}
	for _, s := range seats {
		s.start(t, members)
	}
	within(time.Minute, func() bool { seats = append(seats[1:], seats[0]); return seats[0].leads() && seats[1].Raft() != nil })
	seats[0].write(1)
	within(time.Minute, func() bool { return seats[1].end() == seats[0].end() })
	seats[0].stop()
	seats[2].stop()

	// The test now speaks for two leaders in turn, with the first one's key.
	follower, network := seats[1], must(peer.New(seats[0].name, seats[0].key, members, "test"))
	wire := &streams{network: network, allows: func(string) bool { return true }}
	wire.open, wire.close = context.WithCancel(t.Context())
	link := raft.NewNetworkTransportWithLogger(wire, 1, time.Minute, quiet)
	defer link.Close()
	term, end, err := follower.store.standing()
	check(err)
	header := raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(seats[0].name), Addr: []byte(seats[0].name)}
	for _, request := range []*raft.AppendEntriesRequest{
		{Term: term + 10, Entries: []*raft.Log{{Index: end.Index + 1, Term: term + 10}}},
		{Term: term + 11, LeaderCommitIndex: end.Index + 1},
	} {
		request.RPCHeader, request.PrevLogEntry, request.PrevLogTerm = header, end.Index, end.Term
		var response raft.AppendEntriesResponse
		check(link.AppendEntries("", raft.ServerAddress(follower.name), request, &response))
		if !response.Success {
			t.Fatalf("it refused %v", request)
		}
	}
	if committed := follower.Raft().CommitIndex(); committed != end.Index {
		t.Errorf("it committed through entry %d, and its log matches the leader's through %d", committed, end.Index)
	}
}
