// Package feedrelay is the node that serves feeds to many readers, and passes on their transactions, over WebSocket.
//
// It reads the same few streams, however many readers it has: posted blocks from a verifier, and
// provisional levels and accounts from a following sequencer. It has no key, and writes nothing to disk.
//
//	verifier ──blocks──▶ posted ──────┐ one message for        ┌─▶ reader
//	                                  ├─ each topic, shared ───┼─▶ reader
//	follower ──levels──▶ provisional ─┘ by all its readers     └─▶ reader
//
// Say that block 7 pays account 3. If anyone reads payments/3, the relay encodes that account's lines
// once, and puts the same bytes in each reader's queue. Every reader then gets a heartbeat that names
// block 7, and one of a few writers sends all that it has in one call. A reader that loses the relay asks
// another for what came after 7. That one has the last blocks in memory, and asks a verifier for older ones.
package feedrelay

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/net/budget"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// Path is where a relay takes WebSocket connections.
const Path = "/ws"

const (
	defaultConnections = 131_072
	// backfills may be read from the verifiers at once.
	backfills = 32
)

// Config is a relay's node.toml.
type Config struct {
	serve.Config
	Verifiers  []string `toml:"verifiers" comment:"Client addresses of the nodes whose posted blocks it passes on."`
	Sequencers []string `toml:"sequencers" comment:"Client addresses of the sequencers. It passes on the books of one that follows."`

	patience time.Duration // in tests, it replaces every wait for a source
}

type node struct {
	cfg        Config
	chain      frame.ChainID
	log        *slog.Logger
	http       connect.HTTPClient
	metrics    *metrics
	maxReaders int
	writers    writers
	// Clients take turns at work that is for one reader alone.
	working, backfilling *budget.Turns
	traders              *budget.Seats
	tradeTurn            atomic.Uint64 // which sequencer a trader's next line goes to

	hub atomic.Pointer[hub]
}

// hub is all that a node knows of one history of the ledger, and the readers that it has told of that.
type hub struct {
	*node
	posted      posted
	provisional provisional
	accounts    accounts
	readers     readers
	health      health
	tip         atomic.Uint64 // the ledger's last block, as far as the source has said
	heard       clock.Signal  // it has said so again
	warmed      chan struct{} // closed once it has the blocks from just before its start, if it can get them
	// The sequencers have a pin of their own, since only a verifier's word ends a history.
	pin, sequencersPin call.SigningPin
}

// Run runs a relay until ctx ends, tells its readers to go elsewhere, and returns nil.
func Run(ctx context.Context, homeDir string, cfg Config, log *slog.Logger) error {
	g, err := home.LoadGenesis(filepath.Join(homeDir, genesis.FileName))
	if err != nil {
		return err
	}
	return Serve(ctx, g.ID(), cfg, log)
}

// Serve is [Run] with no home.
func Serve(ctx context.Context, chain frame.ChainID, cfg Config, log *slog.Logger) error {
	if cfg.Listen == "" || len(cfg.Verifiers) == 0 || len(cfg.Sequencers) == 0 {
		return errors.New("relay configuration: listen, verifiers and sequencers must all be set")
	}
	cfg.MaxConnections = cmp.Or(cfg.MaxConnections, defaultConnections)
	client := call.NewClient()
	defer client.CloseIdleConnections()
	n := &node{cfg: cfg, chain: chain, log: log, http: call.Pin(client, chain), writers: writers{most: busyCores()},
		working: budget.NewTurns(parallel.Cores() / 2), backfilling: budget.NewTurns(backfills), traders: budget.NewSeats(maxTraders, "traders")}
	n.tradeTurn.Store(uint64(rand.Uint32()))
	n.hub.Store(n.newHub())
	server := serve.New(chain, n.ready)
	room, _, _, err := server.Room(cfg.Config)
	if err != nil {
		return err
	}
	// The rest of the room is for connections that are being refused, and for monitoring.
	n.maxReaders = room.Connections - max(2, room.Connections/16)
	n.metrics = n.newMetrics(server.Metrics)
	server.Service(apiconnect.NewRelayServiceHandler(n, serve.HandlerOptions(maxRequestBytes)))
	server.Mux.HandleFunc("GET "+Path, n.admit)
	log.Info("relay started", "listen", cfg.Listen, "chain", chain.String(), "max_readers", n.maxReaders)

	ctx, stop := context.WithCancel(ctx)
	var parts sync.WaitGroup
	defer parts.Wait()
	defer stop()
	parts.Go(func() {
		for n.hub.Load().run(ctx); clock.Sleep(ctx, redialAfter); n.hub.Load().run(ctx) {
			n.hub.Store(n.newHub())
		}
	})
	return server.Run(ctx, cfg.Config)
}

func (n *node) newHub() *hub {
	h := &hub{node: n, warmed: make(chan struct{})}
	h.pin.Chain, h.sequencersPin.Chain, h.sequencersPin.Seed = n.chain, n.chain, &h.pin
	h.posted.topics = map[channel]*topic{}
	h.provisional.topics, h.provisional.due = map[channel]*topic{}, map[uint32]cohortSet{}
	h.provisional.writers = &n.writers
	h.accounts.topics, h.accounts.writers = map[channel]*topic{}, &n.writers
	h.accounts.watches, h.accounts.byReader, h.accounts.ofClient = map[uint64]*watch{}, map[watcher]*watch{}, map[string]int{}
	h.readers.ofClient = map[string]int{}
	h.health.stalls = stalls{unheard + "verifier", unheard + "sequencer"}
	return h
}

// run returns once ctx has ended or the hub cannot go on, and its readers have gone.
func (h *hub) run(ctx context.Context) {
	running, stop := context.WithCancel(ctx)
	var parts sync.WaitGroup
	parts.Go(func() { h.provisional.run(running) })
	parts.Go(func() {
		if h.posted.await(running, 0) {
			parts.Go(func() { h.pulse(running) })
			parts.Go(func() { h.warm(running) })
			for _, address := range h.cfg.Sequencers {
				parts.Go(func() { h.followAccounts(running, address) })
			}
			h.followSequencers(running)
		}
	})
	why := h.followVerifiers(running)
	stop()
	parts.Wait()
	if ctx.Err() == nil {
		h.log.Warn("starting again", "cause", why.reason)
	}
	h.readers.dismiss(why)
}

// pulseEvery is a little over a usual block, so that a heartbeat seldom needs a write of its own.
const pulseEvery = 2500 * time.Millisecond

// pulse sends a heartbeat when no block has, and at once when a source stalls or recovers.
func (h *hub) pulse(ctx context.Context) {
	for ctx.Err() == nil {
		changed, advanced := h.health.changed.Next(), h.posted.advanced.Next()
		h.posted.mu.Lock()
		if h.posted.told != h.health.get() || time.Since(h.posted.toldAt) >= pulseEvery {
			h.heartbeat()
		}
		h.posted.mu.Unlock()
		select {
		case <-changed:
		case <-advanced:
		case <-time.After(pulseEvery):
		case <-ctx.Done():
		}
	}
}

// heartbeat wakes every reader. It needs the lock of the posted topics, since it vouches for them.
func (h *hub) heartbeat() {
	now := time.Now()
	h.posted.told, h.posted.toldAt = h.health.get(), now
	message := h.posted.told.add(newDraft("heartbeat", "").stamp(now).long("height", h.posted.height)).done()
	h.readers.each(func(some []*reader) {
		for _, r := range some {
			r.add(message, now)
		}
		h.writers.wake(ordinary, some...)
	})
}
