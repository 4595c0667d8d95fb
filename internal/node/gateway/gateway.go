// Package gateway is a sequencer with no vote. It takes clients' connections and
// checks their signatures, so that admission grows with the number of machines.
//
// It serves the sequencers' API with their own code: packages front, intake and forward.
// It runs no blocks, has no posting key and writes nothing to disk. Whatever it knows comes
// from the sequencers by package news, and none of that can make an answer wrong by being old:
//
//	a public key   never changes; one that has not come yet is refused for now
//	a revocation   is not kept here, but looked up by the leader
//	a posted mark  stays true
//	the leader     decides everything else, and a deposed one decides nothing
//
// A sequencer checks each of its signatures too, and under load that is a follower, by package vouch.
// So what it spares the sequencers is the connections, the forgeries, and decoding each signature's point.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/hint"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/forward"
	"github.com/tidewell/quayside/internal/node/sequencer/front"
	"github.com/tidewell/quayside/internal/node/sequencer/intake"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/node/sequencer/news"
	"github.com/tidewell/quayside/internal/node/sequencer/peer"
	"github.com/tidewell/quayside/internal/node/sequencer/vouch"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// redialAfter is the pause before a sequencer is dialled again.
const redialAfter = 100 * time.Millisecond

// busyLeader is the share of its cores from which a leader is spared even the smallest batches.
const busyLeader = 0.25

type node struct {
	cfg   Config
	chain frame.ChainID
	// signingID is fixed for a node's life, which ends with a [restored] when a sequencer tells of a later one.
	signingID frame.ChainID
	stop      func(error)
	network   *peer.Network
	router    *forward.Router
	notaries  *vouch.Panel
	gate      *intake.Gate
	desk      *front.Desk
	stopping  context.Context // ends when the node takes nothing new

	telling  sync.Mutex // held while outlook is replaced
	outlook  atomic.Pointer[outlook]
	marked   clock.Signal
	failures sync.Map // by sequencer, why its last link ended
}

// Run runs a gateway until ctx ends, answers what it has begun, and returns nil.
func Run(ctx context.Context, homeDir string, cfg Config, log *slog.Logger) error {
	for last := (*restored)(nil); ; {
		err := run(ctx, homeDir, cfg, log, last)
		if !errors.As(err, &last) {
			return err
		}
		log.Info("starting again under the sequencers' signing id", "signing_id", last.signingID.String())
	}
}

type restored struct{ signingID frame.ChainID }

func (*restored) Error() string { return "the ledger was restored" }

func run(ctx context.Context, homeDir string, cfg Config, log *slog.Logger, since *restored) error {
	running, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stop(nil)
	cfg.MaxConnections, cfg.ClientMiB = cmp.Or(cfg.MaxConnections, defaultConnections), cmp.Or(cfg.ClientMiB, defaultClientMiB)
	n, blockTime, err := open(homeDir, cfg, since)
	if err != nil {
		return err
	}
	n.stop = stop
	var leave context.CancelFunc
	n.stopping, leave = context.WithCancel(running)
	defer context.AfterFunc(ctx, leave)()

	server := serve.New(n.chain, n.ready)
	server.Paced, server.Drain, server.Linger = true, front.DrainTime, front.LingerTime
	n.desk = front.New(front.Options{
		SigningID: n.signingID, BlockTime: blockTime, Gate: n.gate, Node: n, Stopping: n.stopping,
		Ready: n.ready, Metrics: n.registerMetrics(server.Metrics),
	})
	feeds := serve.NewClient()
	feeds.Transport.(*http.Transport).HTTP2.MaxReceiveBufferPerStream = feedBuffer
	defer feeds.CloseIdleConnections()
	path, handler := apiconnect.NewSequencerServiceHandler(service{n.desk, n, feeds}, serve.HandlerOptions(job.MaxBytes))
	server.Service(path, serve.NameSigningID(handler, n.knownSigningID))
	log.Info("gateway started", "name", cfg.Name, "listen", cfg.Listen, "chain", n.chain.String())

	var parts sync.WaitGroup
	serving, closePort := context.WithCancel(running)
	parts.Go(func() { stop(server.Run(serving, cfg.Config)) })
	parts.Go(func() {
		defer closePort()
		<-n.stopping.Done()
		n.desk.TurnAway(running)
	})
	for _, sequencer := range cfg.Sequencers {
		parts.Go(func() { n.listenTo(running, sequencer.Name) })
	}
	parts.Go(func() { n.router.Run(running, n.network, forward.GatewayProtocol, n.leader) })
	parts.Go(func() {
		n.notaries.Run(running, func(name string) (net.Conn, error) { return n.network.Dial(running, name, vouch.Protocol) })
	})
	parts.Go(func() { n.gate.Run(running) })
	parts.Go(func() { front.LogProblems(running, log, n.problems) })
	parts.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(running)
}

func open(homeDir string, cfg Config, since *restored) (n *node, blockTime time.Duration, err error) {
	g, genesisErr := home.LoadGenesis(filepath.Join(homeDir, genesis.FileName))
	key, keyErr := keyfile.Read(filepath.Join(homeDir, home.KeyFile))
	if err := errors.Join(genesisErr, keyErr); err != nil {
		return nil, 0, err
	}
	if err := cfg.validate(); err != nil {
		return nil, 0, fmt.Errorf("gateway configuration: %w", err)
	}
	n = &node{cfg: cfg, chain: g.ID(), signingID: g.ID(), router: forward.NewRouter()}
	if since != nil {
		n.signingID = since.signingID
	}
	n.outlook.Store(newOutlook())
	n.gate = intake.New(n, n.signingID)
	n.gate.Pace(g.BlockTime())
	var members []peer.Member
	for _, s := range cfg.Sequencers {
		members = append(members, peer.Member{Name: s.Name, Address: s.Address, Key: s.Key})
	}
	n.network, err = peer.New(cfg.Name, key, members, n.chain.String())
	if err == nil {
		n.network.SigningID = n.signingID.String()
		n.notaries = vouch.NewPanel(n.network.Others(), func() (string, bool) {
			o := n.outlook.Load()
			return o.leader, o.lead.Busy > busyLeader
		})
		n.gate.Notaries = n.notaries
	}
	return n, g.BlockTime(), err
}

// knownSigningID returns false until a sequencer has told the same id.
func (n *node) knownSigningID() (frame.ChainID, bool) {
	return n.signingID, len(n.outlook.Load().heard) > 0
}

// listenTo keeps a link for news to one sequencer, until ctx ends.
func (n *node) listenTo(ctx context.Context, name string) {
	for ctx.Err() == nil {
		conn, err := n.network.Dial(ctx, name, news.Protocol)
		if err == nil {
			err = news.Follow(ctx, conn, n.ask, func(asked news.Ask, r *news.Report) { n.hear(name, asked, r) })
		}
		if err != nil {
			n.failures.Store(name, err)
			n.gate.Spread.Forget(name)
			clock.Sleep(ctx, redialAfter)
		}
	}
}

func (n *node) ask() news.Ask {
	o := n.outlook.Load()
	ask := o.ask()
	ask.Room, ask.Unlinked = o.room(time.Now()), !n.router.Connected()
	if n.Closed() == job.NoRefusal {
		ask.Room = max(ask.Room, n.gate.Spread.Room())
	}
	return ask
}

func (n *node) hear(name string, asked news.Ask, r *news.Report) {
	switch told, err := frame.ReadSigningID(r.SigningID, n.chain); {
	case err == nil && told.Follows(n.signingID, n.chain):
		n.stop(&restored{told})
		return
	case err != nil || told != n.signingID:
		n.failures.Store(name, errors.New("it has not yet seen the ledger's restore"))
		return
	}
	n.gate.Spread.Hear(name, r.MostRoom)
	n.telling.Lock()
	defer n.telling.Unlock()
	last := n.outlook.Load()
	next := last.with(name, asked, r, time.Now().Add(n.cfg.extraFresh))
	n.outlook.Store(next)
	if next.log != last.log {
		n.marked.Notify()
	}
}

func (n *node) leader() string { return n.outlook.Load().leading(time.Now()) }

// Closed implements [intake.Node].
func (n *node) Closed() job.Verdict {
	switch {
	case n.stopping.Err() != nil:
		return job.Stopping
	case n.router.Hopeless():
		return job.NoLeader
	}
	return job.NoRefusal
}

// Pressure implements [intake.Node].
func (n *node) Pressure() float64 { return n.outlook.Load().lead.Pressure }

// Block implements [intake.Node].
func (n *node) Block() backlog.Size { return n.outlook.Load().lead.Block }

// Reserve implements [intake.Node].
func (*node) Reserve() float64 { return 0 }

// Route implements [intake.Node].
func (n *node) Route(j *job.Job) { n.router.Route(j) }

// Signers implements [intake.Node].
func (n *node) Signers(txs []job.Tx, signers []intake.Signer) {
	o := n.outlook.Load()
	unlessBehind := func(refusal job.Verdict) job.Verdict {
		if o.hasAllKeys(time.Now()) {
			return refusal
		}
		return job.CatchingUp
	}
	for i := range txs {
		if index := txs[i].Key; index < uint64(len(o.keys)) {
			hint.WillRead(o.keys[index:][:1])
		}
	}
	for i := range txs {
		switch {
		case txs[i].Key >= uint64(len(o.keys)) || o.keys[txs[i].Key] == [keySize]byte{}: // or it was skipped
			signers[i].Refusal = unlessBehind(job.UnknownKey)
		case txs[i].Edition > o.edition:
			signers[i].Refusal = unlessBehind(job.OldRules)
		default:
			signers[i].Key = o.keys[txs[i].Key]
		}
	}
}

// Log implements [front.Node].
func (n *node) Log() (*backlog.Log, bool) {
	log := n.outlook.Load().log
	return log, log.ID != 0
}

// Marked implements [front.Node].
func (n *node) Marked() <-chan struct{} { return n.marked.Next() }

// Leaderless implements [front.Node].
func (n *node) Leaderless() bool { return n.router.Hopeless() }

// Head implements [front.Node].
func (n *node) Head() (height uint64, edition uint32, current bool) {
	o := n.outlook.Load()
	return o.height, o.edition, true // it has the highest of any sequencer
}

// Slowed implements [front.Node].
func (n *node) Slowed() string { return n.outlook.Load().lead.Slowed }
