package comet

import (
	"context"
	stded25519 "crypto/ed25519"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// patience only catches hangs.
const patience = 90 * time.Second

// cluster is four honest engines and a [liar], on real sockets and files. A block needs all four, unless the liar votes.
//
// No round times out until the test says so. So the ledger runs up to the liar's turn, and waits there.
type cluster struct {
	t          *testing.T
	genesis    *genesis.Genesis
	validators *signed.Validators
	// honest are in the order of their turns after the liar's.
	honest []*member
	liar   *liar
	turn   int64 // the liar's first

	straggle time.Duration
	grace    atomic.Int64
	liarAway atomic.Bool
	calm     atomic.Bool // no dispute needs the turns
	// wires is locked to keep the honest validators' messages from each other.
	wires sync.RWMutex
}

// newCluster returns once every honest validator waits for the liar to propose the block at turn, which is from 1 to 5.
func newCluster(t *testing.T, turn int64) *cluster { return newClusterWith(t, turn, overTime) }

// newClusterWith sets for how long a validator that is late is waited for.
func newClusterWith(t *testing.T, turn int64, straggle time.Duration) *cluster {
	return newClusterIn(t, era.First, turn, straggle)
}

// newClusterIn begins in an era of which the validators have no block. The liar's turn is then one of its first five heights.
func newClusterIn(t *testing.T, eraOf func(*genesis.Genesis) era.Era, turn int64, straggle time.Duration) *cluster {
	g, keys := testGenesis(5)
	g.BlockMillis, g.Created = 200, time.Now().Add(-time.Minute)
	c := &cluster{t: t, genesis: g, validators: signed.ValidatorsOf(g, eraOf(g)), turn: turn, straggle: straggle}
	c.grace.Store(int64(time.Hour))
	keyAt := func(height int64) ed25519.PrivKey {
		proposer := validatorsAt(c.validators, height).GetProposer().PubKey
		return keys[slices.IndexFunc(keys, func(key ed25519.PrivKey) bool { return key.PubKey().Equals(proposer) })]
	}
	for i := range int64(len(keys) - 1) {
		c.honest = append(c.honest, &member{cluster: c, key: keyAt(turn + 1 + i), dir: t.TempDir(), address: must(serve.FreeAddress())})
		c.honest[i].applied.Height = firstOf(c.validators) - 1
	}
	c.liar = newLiar(c, keyAt(turn))
	t.Cleanup(func() {
		for _, m := range c.honest {
			m.stop()
		}
	})
	for _, m := range c.honest {
		m.start(func(e *Engine) { // past the guard, so that the first proposer is free to sign
			e.signer.fence.Store(0)
			must(e.signer.allow(1, noRound))
		})
	}
	c.awaitEach(c.honest, "all links", func(m *member) bool {
		return !slices.ContainsFunc(c.honest, func(peer *member) bool { return peer != m && !m.engine.Network.links.Peers().Has(peer.id()) })
	})
	c.awaitHeight(turn - 1)
	return c
}

// await fails the test if an honest validator stops first.
func (c *cluster) await(what string, holds func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(2 * time.Millisecond) {
		var states []string
		for i, m := range c.honest {
			if m.cancel != nil {
				require.NoError(c.t, context.Cause(m.life), "validator %d stopped while the test waited for %s", i, what)
				states = append(states, fmt.Sprintf("validator %d has block %d, and logged:\n%s", i, m.Progress().Height, m.logged()))
			}
		}
		require.True(c.t, time.Now().Before(deadline), "gave up waiting for %s\n%s", what, strings.Join(states, "\n"))
	}
}

// awaitEach waits until something holds of each of some validators.
func (c *cluster) awaitEach(members []*member, what string, holds func(*member) bool) {
	c.t.Helper()
	for _, m := range members {
		c.await(what, func() bool { return holds(m) })
	}
}

func (c *cluster) awaitHeight(height int64) {
	c.t.Helper()
	c.awaitEach(c.honest, fmt.Sprint("block ", height), func(m *member) bool {
		return m.Progress().Height >= height && m.engine.consensus.GetRoundState().Height > height
	})
}

// decided waits for every honest validator to have one block at height, and returns it.
func (c *cluster) decided(height int64) (r *signed.Record) {
	c.t.Helper()
	c.awaitHeight(height)
	for _, m := range c.honest {
		theirs, err := c.validators.Record(m.record(height), uint64(height))
		require.NoError(c.t, err)
		if r != nil {
			require.Equal(c.t, r.Commit.BlockID, theirs.Commit.BlockID, "a fork")
		}
		r = theirs
	}
	return r
}

// atOnce keeps the honest validators from hearing each other until act has returned.
func (c *cluster) atOnce(act func()) {
	c.wires.Lock()
	defer c.wires.Unlock()
	act()
}

// member is an honest validator, with an application that takes any block.
type member struct {
	*cluster
	key          ed25519.PrivKey
	dir, address string

	engine *Engine
	life   context.Context
	cancel context.CancelCauseFunc
	done   chan error

	// These may be set, and may block.
	beforeReceive atomic.Pointer[func(p2p.Envelope)]
	misses        atomic.Pointer[func(p2p.Envelope) bool] // which of the honest validators' messages are lost
	beforeSave    atomic.Pointer[func()]
	lies          atomic.Int64 // how many of the liar's messages it has dealt with
	lead          atomic.Int64 // of its clock
	starved       atomic.Bool  // no chunks come, even slowly

	mu      sync.Mutex
	records [][]byte
	applied Progress
	log     strings.Builder
}

func (m *member) id() p2p.ID { return p2p.PubKeyToID(m.key.PubKey()) }

func (m *member) start(prepare func(*Engine)) {
	m.life, m.cancel = context.WithCancelCause(context.Background())
	cfg := Config{
		Genesis: m.genesis, Era: m.validators.Era, Key: stded25519.PrivateKey(m.key), Dir: m.dir, Peers: map[genesis.Address]string{},
		App: m, Side: m, Log: slog.New(slog.NewTextHandler(m, nil)), Fail: m.cancel, DiskFailed: func(error) bool { return false },
		SignedTwice: func() {}, LastData: m.lastData, Hasty: func() bool { return true },
		Links: func(r *Reactors) { r.Consensus = tap{r.Consensus, m} },
	}
	cfg.Network = must(Listen(m.life, m.genesis.ID(), cfg.Key, m.address, cfg.Log))
	for _, peer := range m.honest {
		if peer != m {
			cfg.Peers[genesis.Address(peer.key.PubKey().Bytes())] = peer.address
		}
	}
	if height := m.Progress().Height; height >= firstOf(m.validators) {
		cfg.Last = must(signed.DecodeRecord(m.record(height)))
	}
	e := must(New(m.life, cfg))
	e.schedule.away = func(proposer p2p.ID, _ int64) bool { return proposer == m.liar.id() && m.liarAway.Load() }
	e.schedule.timing.straggle = m.straggle
	e.now = func() time.Time { return time.Now().Add(time.Duration(m.lead.Load())) }
	if prepare != nil {
		prepare(e)
	}
	started, done, life := make(chan struct{}), make(chan error, 1), m.life
	m.engine, m.done = e, done
	go func() {
		err := e.Run(life, func() { close(started) })
		cfg.Network.Close()
		done <- err
	}()
	select {
	case <-started:
	case err := <-done:
		m.cancel = nil
		m.t.Fatal(err)
	}
}

func (m *member) stop() {
	if m.cancel != nil {
		m.cancel(nil)
		m.cancel = nil
		assert.NoError(m.t, <-m.done) // and the others are still stopped
		assert.ErrorIs(m.t, context.Cause(m.life), context.Canceled)
	}
}

// holdRelay sets for how long the validator keeps others' blocks to itself.
func (m *member) holdRelay(wait time.Duration) {
	m.engine.relay.mu.Lock()
	defer m.engine.relay.mu.Unlock()
	m.engine.relay.wait = wait
}

func (m *member) record(height int64) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.records[height-firstOf(m.validators)]
}

func (m *member) Write(line []byte) (int, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.log.Write(line)
}

func (m *member) logged() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.log.String()
}

func (m *member) lastData() time.Time {
	if m.starved.Load() {
		return time.Time{}
	}
	return time.Now().Add(time.Hour) // however busy this machine is
}

func (m *member) Propose(int32) [][]byte { return [][]byte{[]byte("honest")} }
func (m *member) Check([][]byte) error   { return nil }
func (m *member) Urgent() bool           { return !m.calm.Load() }

func (m *member) Save(b Block) error {
	if before := m.beforeSave.Load(); before != nil {
		(*before)()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.records = append(m.records, b.Record)
	return nil
}

func (m *member) Apply(b Decided) error {
	if b.Ours {
		fmt.Fprintf(m, "proposed block %d\n", m.Progress().Height+1)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.applied = Progress{Height: m.applied.Height + 1, At: time.Now()}
	return nil
}

func (m *member) Progress() Progress {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.applied
	p.Grace = time.Duration(m.grace.Load())
	return p
}

func (m *member) Tell(func([]byte) bool, func(<-chan struct{}) bool) {}
func (m *member) Hear(uint8, []byte) error                           { return nil }

// tap sits between a member's links and its consensus.
type tap struct {
	p2p.Reactor
	*member
}

func (t tap) Receive(e p2p.Envelope) {
	if e.Src.ID() == t.liar.id() {
		defer t.lies.Add(1)
	} else {
		if before := t.beforeReceive.Load(); before != nil {
			(*before)(e)
		}
		if misses := t.misses.Load(); misses != nil && (*misses)(e) {
			return
		}
		t.wires.RLock()
		defer t.wires.RUnlock()
	}
	t.Reactor.Receive(e)
}
