package sequencer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/disk/disktest"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/net/linktest"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

const (
	accounts = 2000
	// reserved accounts are left alone by the load, for a test's own transactions.
	reserved = 20
	patience = validatortest.Patience
)

// cluster is three sequencers and a ledger in the test's process, with real
// sockets and files, and a proxy on every link that a sequencer dials.
type cluster struct {
	t          *testing.T
	genesis    *genesis.Genesis
	population *workload.Population
	ledger     *validatortest.Cluster
	members    []*member
	record     *record
	clock      *stillClock // nil if the sequencers go by the wall clock
	pruned     bool        // the ledger has dropped the blocks that an audit needs
}

type member struct {
	apiconnect.SequencerServiceClient
	home     string
	disk     *disktest.Disk
	cfg      Config
	toPeer   map[int]*proxy
	toLedger *proxy
	stop     context.CancelFunc
	done     chan error
}

func (m *member) log() string {
	text, _ := os.ReadFile(filepath.Join(m.home, "log")) // a node that never ran has none
	return string(text)
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// layout is what differs between the clusters' sequencers.
type layout struct {
	leastTimeout time.Duration
	gated        bool // they list the key "gateway"
	still        bool // their clock moves only when the test moves it
}

var (
	shipped, steadily           = layout{}, layout{leastTimeout: 3 * time.Second}
	shippedGated, steadilyGated = layout{gated: true}, layout{leastTimeout: steadily.leastTimeout, gated: true}
)

// startCluster returns a cluster that is ready, and audits its record when the test ends.
func startCluster(t *testing.T, adjust ...func(*genesis.Genesis)) *cluster {
	t.Helper()
	return startClusterWith(t, shipped, adjust...)
}

// startSteadyCluster is for a test that an election would spoil. A pause of a busy machine causes none.
func startSteadyCluster(t *testing.T, adjust ...func(*genesis.Genesis)) *cluster {
	t.Helper()
	return startClusterWith(t, steadily, adjust...)
}

// startStillCluster is a steady one for a test that must beat a limit of the sequencers'. See [stillClock].
func startStillCluster(t *testing.T, adjust ...func(*genesis.Genesis)) *cluster {
	t.Helper()
	return startClusterWith(t, layout{leastTimeout: steadily.leastTimeout, still: true}, adjust...)
}

// atBothTimeouts runs a fault test on a steady cluster, and with the product's timeouts, where an election may come at any time.
func atBothTimeouts(t *testing.T, test func(t *testing.T, c *cluster, steady bool)) {
	onBoth(t, steadily, shipped, test)
}

func onBoth(t *testing.T, steady, asShipped layout, test func(t *testing.T, c *cluster, steady bool)) {
	t.Run("steady", func(t *testing.T) {
		t.Parallel()
		test(t, startClusterWith(t, steady), true)
	})
	t.Run("as shipped", func(t *testing.T) {
		t.Parallel()
		test(t, startClusterWith(t, asShipped), false)
	})
}

func startClusterWith(t *testing.T, l layout, adjust ...func(*genesis.Genesis)) *cluster {
	t.Helper()
	c := &cluster{t: t, population: workload.NewPopulation(1, accounts)}
	if l.still {
		c.clock = newStillClock()
	}
	var opening bytes.Buffer
	summary := must(exchange.WriteOpening(&opening, len(workload.Assets()), c.population.Opening()))
	g := validatortest.Genesis(validatortest.Keys(1))
	g.BlockMillis, g.Assets = 100, nil
	for _, asset := range workload.Assets() {
		g.Assets = append(g.Assets, genesis.Asset{Symbol: asset.Symbol, Decimals: asset.Decimals, Supply: genesis.MaxSupply})
	}
	for _, m := range workload.Markets() {
		g.Markets = append(g.Markets, genesis.Market{Name: m.Name, Base: m.Base, Quote: m.Quote, Lot: m.Lot, Tick: m.Tick})
	}
	g.Opening.Hash, g.Opening.Accounts, g.Opening.Totals = sha256.Sum256(opening.Bytes()), summary.Accounts, summary.Totals
	for _, change := range adjust {
		change(g)
	}
	g.TieBond()
	opened := state.New()
	must(exchange.Open(opened, g.Setup(), c.population.Opening()))
	g.Opening.Root = opened.Root()
	c.genesis, c.record = g, newRecord(g.ID())
	c.ledger = validatortest.Start(t, g, validatortest.Keys(len(g.Validators)), opening.Bytes())

	for i := range 3 {
		m := &member{home: t.TempDir(), toPeer: map[int]*proxy{}, toLedger: newProxy(t, c.ledger.Addresses[0])}
		m.cfg = Config{Listen: must(serve.FreeAddress()), Name: fmt.Sprint("s", i),
			PeerListen: must(serve.FreeAddress()), Ledger: []string{m.toLedger.address}, keptEntries: 256,
			abrupt: true, leastTimeout: l.leastTimeout, saves: follow.Saves{Transactions: 20_000, Blocks: 20}}
		if l.still {
			m.cfg.clock.Source = c.clock
		}
		if l.gated {
			m.cfg.GatewayKeys = []genesis.Address{keyfile.Public(validatortest.Key("gateway"))}
		}
		m.SequencerServiceClient, m.disk = c.dial(m), disktest.Mount(t, filepath.Join(m.home, home.DataDir))
		check(os.Mkdir(filepath.Join(m.home, home.DataDir), 0o700))
		check(os.WriteFile(filepath.Join(m.home, genesis.FileName), must(g.Marshal()), 0o600))
		check(keyfile.Write(filepath.Join(m.home, home.KeyFile), validatortest.Key(m.cfg.Name)))
		check(keyfile.Write(filepath.Join(m.home, OperatorKeyFile), validatortest.Key("operator")))
		c.members = append(c.members, m)
	}
	for _, m := range c.members {
		for j, other := range c.members {
			m.toPeer[j] = newProxy(t, other.cfg.PeerListen)
			m.cfg.Peers = append(m.cfg.Peers, Peer{other.cfg.Name, m.toPeer[j].address, keyfile.Public(validatortest.Key(other.cfg.Name))})
		}
	}
	t.Cleanup(c.finish)
	c.start(0, 1, 2)
	c.awaitReady(0, 1, 2)
	return c
}

// dial returns a client with a connection of its own.
func (c *cluster) dial(m *member) apiconnect.SequencerServiceClient {
	client := serve.NewClient()
	c.t.Cleanup(client.CloseIdleConnections)
	return apiconnect.NewSequencerServiceClient(client, serve.URL(m.cfg.Listen))
}

func (c *cluster) finish() {
	defer func() {
		for i, m := range c.members {
			c.stop(i)
			if log := m.log(); c.t.Failed() {
				c.t.Logf("the end of s%d's log:\n%s", i, log[max(0, len(log)-4000):])
			}
		}
	}()
	if !c.t.Failed() && !c.pruned {
		c.audit()
	}
}

func (c *cluster) start(nodes ...int) {
	for _, i := range nodes {
		m := c.members[i]
		ctx, stop := context.WithCancel(context.Background())
		done := make(chan error, 1)
		m.stop, m.done = stop, done
		log := must(os.OpenFile(filepath.Join(m.home, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
		go func() {
			defer log.Close()
			done <- Run(ctx, m.home, m.cfg, slog.New(slog.NewTextHandler(log, nil)))
		}()
	}
}

// stop cuts the power of nodes, which lose all that they have not synced.
func (c *cluster) stop(nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		c.members[i].disk.PowerOff()
	}
	for _, i := range nodes {
		c.members[i].stop()
	}
	for _, i := range nodes {
		if c.members[i].done != nil {
			if err := c.exit(i); err != nil && !errors.Is(err, disktest.ErrOff) {
				c.t.Errorf("s%d: %v", i, err)
			}
		}
		c.members[i].disk.PowerOn(nil)
	}
}

// exit waits for a node to end.
func (c *cluster) exit(i int) error {
	c.t.Helper()
	m := c.members[i]
	select {
	case err := <-m.done:
		m.done = nil
		return err
	case <-time.After(patience):
		c.t.Fatalf("s%d did not stop", i)
		return nil
	}
}

func (c *cluster) data(i int) string { return filepath.Join(c.members[i].home, "data") }

func (c *cluster) wipe(nodes ...int) {
	for _, i := range nodes {
		check(errors.Join(os.RemoveAll(c.data(i)), os.Mkdir(c.data(i), 0o700)))
	}
}

// backUp copies a stopped node's disk, and returns a function that puts the copy back.
func (c *cluster) backUp(i int) (restore func()) {
	copied := filepath.Join(c.t.TempDir(), "data")
	check(os.CopyFS(copied, os.DirFS(c.data(i))))
	return func() {
		c.wipe(i)
		check(os.CopyFS(c.data(i), os.DirFS(copied)))
	}
}

func (c *cluster) status(i int) *api.SequencerStatus {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	status, err := c.members[i].Status(ctx, &api.SequencerStatusRequest{})
	if err != nil {
		return &api.SequencerStatus{Problems: []string{err.Error()}}
	}
	return status
}

func (c *cluster) await(what string, done func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("gave up waiting until %s:\n%v\n%v\n%v", what, c.status(0), c.status(1), c.status(2))
		}
	}
}

func (c *cluster) awaitReady(nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		c.await(fmt.Sprint("s", i, " is ready"), func() bool {
			if len(c.members[i].done) > 0 {
				c.t.Fatalf("s%d stopped: %v", i, c.exit(i))
			}
			return c.status(i).Ready
		})
	}
}

// roles waits for one of the nodes, or of all, to lead, and returns it and the two others.
func (c *cluster) roles(among ...int) (leader, a, b int) {
	c.t.Helper()
	if len(among) == 0 {
		among = []int{0, 1, 2}
	}
	c.await("there is a leader", func() bool {
		for _, leader = range among {
			if status := c.status(leader); status.Role == "leader" && status.Ready {
				return true
			}
		}
		return false
	})
	return leader, (leader + 1) % 3, (leader + 2) % 3
}

// link sets what happens between two nodes, both ways.
func (c *cluster) link(i, j int, to condition) {
	c.members[i].toPeer[j].set(to)
	c.members[j].toPeer[i].set(to)
}

func (c *cluster) isolate(i int, to condition) {
	c.link(i, (i+1)%3, to)
	c.link(i, (i+2)%3, to)
}

func (c *cluster) ledgerLinks(to condition) {
	for _, m := range c.members {
		m.toLedger.set(to)
	}
}

type condition int

const (
	passing   condition = iota
	severed             // connections are closed
	frozen              // bytes wait, and arrive late
	deaf                // only the answers wait
	crawling            // answers come at some 4 kB a second
	exclusive           // only the connections that are open work
)

type proxy struct {
	address string
	link    *linktest.Link
	state   atomic.Int64
}

func newProxy(t *testing.T, target string) *proxy {
	p := new(proxy)
	p.link = linktest.Start(t, target, p.carry)
	p.address = p.link.Address
	t.Cleanup(func() { p.set(severed) })
	return p
}

func (p *proxy) set(state condition) {
	if state == severed {
		p.link.Refuse()
	} else {
		p.link.Admit()
	}
	p.state.Store(int64(state))
}

func (p *proxy) get() condition { return condition(p.state.Load()) }

func (p *proxy) carry(to io.Writer, data []byte, answer bool) (int, error) {
	for p.get() == frozen || answer && p.get() == deaf || p.get() == exclusive && opensTLS(data) {
		time.Sleep(5 * time.Millisecond)
	}
	for owed := len(data); owed > 0 && answer && p.get() == crawling; owed -= 20 {
		time.Sleep(5 * time.Millisecond)
	}
	return to.Write(data)
}

func opensTLS(data []byte) bool { return bytes.HasPrefix(data, []byte{22, 3, 1}) }
