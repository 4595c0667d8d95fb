// Package sequencer is the node that orders transactions and posts them.
//
// A transaction passes through its sub-packages in this order:
//
//	intake   any node checks its form, its sender's share and its signature
//	forward  takes it to the leader, over a link from package peer
//	leader   gives it a ticket and puts it in a frame, asking preview for its work
//	replication commits the frame to a majority's disks: it is accepted
//	backlog  is the committed state, in which frames become chunks
//	poster   sends the chunk to the ledger
//	posted   finds the chunk in a signed block, and the leader commits that: it is posted
//
// Package keepup slows the leader to what the group can run. This package joins them. It serves the API with package front, and its gateways with packages news and vouch.
package sequencer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/forward"
	"github.com/tidewell/quayside/internal/node/sequencer/front"
	"github.com/tidewell/quayside/internal/node/sequencer/intake"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/node/sequencer/keepup"
	"github.com/tidewell/quayside/internal/node/sequencer/leader"
	"github.com/tidewell/quayside/internal/node/sequencer/peer"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
	"github.com/tidewell/quayside/internal/node/sequencer/poster"
	"github.com/tidewell/quayside/internal/node/sequencer/preview"
	"github.com/tidewell/quayside/internal/node/sequencer/replication"
	"github.com/tidewell/quayside/internal/node/sequencer/vouch"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/net/budget"
	"github.com/tidewell/quayside/internal/sys/net/serve"
	"github.com/tidewell/quayside/internal/sys/net/tcp"
)

// dataFormat versions the layout of data/, and names the chain that it belongs to.
var dataFormat = disk.Format{Name: "seq-data", Version: 1}

type node struct {
	cfg     Config
	genesis *genesis.Genesis
	chain   frame.ChainID
	// signingID is fixed for a node's life, which a restore ends.
	signingID frame.ChainID
	log       *slog.Logger

	ledger  *ledgerclient.Client
	lookout *follow.Lookout
	network *peer.Network
	member  *replication.Member
	replica *backlog.Replica
	view    *posted.View
	preview *preview.Preview
	standby leader.Standby
	keeping keeping
	poster  *poster.Poster
	keys    poster.Keys
	router  *forward.Router
	gate    *intake.Gate
	desk    *front.Desk
	reach   *reach
	seals   *vouch.Seals
	notary  *vouch.Notary

	bookFeeds    *budget.Seats
	accountFeeds *budget.Seats

	stopping    context.Context // ends when the node takes nothing new
	roleChanged clock.Signal
	session     atomic.Pointer[session] // nil unless this node leads and takes jobs
	horizon     atomic.Uint64           // see [epochs.findHorizon]; 0 until it is known
}

// service is the node's API.
type service struct {
	*node
	*front.Desk
}

// Run runs a sequencer until ctx ends, answers what it has begun, and returns nil. It
// returns an error if the node cannot go on, such as when its disk is full or damaged.
func Run(ctx context.Context, homeDir string, cfg Config, log *slog.Logger) error {
	for {
		err := run(ctx, homeDir, cfg, log)
		if !errors.Is(err, replication.ErrStrayLog) && !errors.Is(err, follow.ErrRestored) {
			return err
		}
		log.Warn("starting again with an empty log", "cause", err.Error())
	}
}

func run(ctx context.Context, homeDir string, cfg Config, log *slog.Logger) (err error) {
	running, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stop(nil)
	unlock, err := disk.LockDir(filepath.Join(homeDir, home.DataDir))
	if err != nil {
		return err
	}
	defer unlock()
	listener, err := tcp.Listen(cfg.PeerListen)
	if err != nil {
		return fmt.Errorf("peer port: %w", err)
	}
	defer listener.Close()
	n, err := open(ctx, homeDir, cfg, log, stop)
	if err != nil {
		return err
	}
	defer n.ledger.Close()
	defer func() {
		if errors.Is(err, follow.ErrRestored) {
			err = cmp.Or(n.lookout.SetAside(), err)
		}
	}()
	defer func() {
		if closeErr := n.member.Close(); closeErr != nil && errors.Is(err, replication.ErrStrayLog) {
			err = closeErr // the log is still there
		}
	}()

	var leave context.CancelFunc
	n.stopping, leave = context.WithCancel(running)
	defer context.AfterFunc(ctx, leave)()
	server := serve.New(n.chain, n.ready)
	server.Paced = true // or a crowd of clients would hold up the heartbeats, and cost the group its leader
	if !cfg.abrupt {
		server.Drain, server.Linger = front.DrainTime, front.LingerTime
	}
	n.desk = front.New(front.Options{SigningID: n.signingID, BlockTime: n.genesis.BlockTime(), Gate: n.gate, Node: admission{n},
		Stopping: n.stopping, Ready: n.ready, Metrics: n.registerMetrics(server.Metrics)})
	path, handler := apiconnect.NewSequencerServiceHandler(service{n, n.desk}, serve.HandlerOptions(job.MaxBytes))
	signingID := func() (frame.ChainID, bool) { return n.signingID, true }
	server.Service(path, serve.NameSigningID(handler, signingID))
	path, handler = apiconnect.NewLevelServiceHandler(service{n, n.desk}, serve.HandlerOptions(job.MaxBytes))
	server.Service(path, serve.NameSigningID(handler, signingID))
	log.Info("sequencer started", "name", cfg.Name, "listen", cfg.Listen, "chain", n.chain.String())

	var parts sync.WaitGroup
	lasting := context.WithoutCancel(running) // a node that fails owes its clients their answers too
	serving, closePort := context.WithCancel(lasting)
	parts.Go(func() { stop(server.Run(serving, cfg.Config)) })
	parts.Go(func() {
		defer closePort()
		<-n.stopping.Done()
		if !cfg.abrupt {
			n.handOver(running)
			n.desk.TurnAway(lasting)
		}
	})
	parts.Go(func() { stop(n.member.Run(running, n.roleChanged.Notify)) })
	parts.Go(func() { stop(n.view.Run(running)) })
	parts.Go(func() { stop(n.lookout.Run(running)) })
	parts.Go(func() { n.network.Serve(running, listener) })
	parts.Go(func() { n.router.Run(running, n.network, forward.Protocol, n.member.Leader) })
	parts.Go(func() { n.standby.Run(running, n.replica, n.view) })
	parts.Go(func() { front.LogProblems(running, log, n.problems) })
	for _, part := range []func(context.Context){n.preview.Run, n.poster.Run, n.gate.Run, n.lead, n.yield, n.keepInReach, n.keepUp, n.keepNotary, epochs{n}.findHorizon} {
		parts.Go(func() { part(running) })
	}
	parts.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(running)
}

func open(ctx context.Context, homeDir string, cfg Config, log *slog.Logger, stop func(error)) (*node, error) {
	g, err := home.LoadGenesis(filepath.Join(homeDir, genesis.FileName))
	if err != nil {
		return nil, err
	}
	key, err := keyfile.Read(filepath.Join(homeDir, home.KeyFile))
	if err != nil {
		return nil, err
	}
	if err := cfg.validate(keyfile.Public(key)); err != nil {
		return nil, fmt.Errorf("sequencer configuration: %w", err)
	}
	n := &node{cfg: cfg, genesis: g, chain: g.ID(), log: log,
		replica: backlog.NewReplica(stop), router: forward.NewRouter(),
		reach: newReach(&cfg), bookFeeds: budget.NewSeats(maxBookFeeds, "feeds of books"), accountFeeds: budget.NewSeats(maxAccountFeeds, "feeds of accounts")}
	data := filepath.Join(homeDir, home.DataDir)
	members := make([]peer.Member, len(cfg.Peers))
	for i, p := range cfg.Peers {
		members[i] = peer.Member{Name: p.Name, Address: p.Address, Key: p.Key}
	}
	if n.network, err = peer.New(cfg.Name, key, members, n.chain.String()); err != nil {
		return nil, err
	}
	if n.ledger, err = ledgerclient.New(g, cfg.Ledger); err != nil {
		return nil, err
	}
	if err := n.openData(ctx, homeDir); err != nil {
		n.ledger.Close()
		return nil, err
	}
	n.network.SigningID = n.signingID.String()
	_, noLog := os.Stat(filepath.Join(data, "raft"))
	n.member, err = replication.Open(replication.Options{Dir: filepath.Join(data, "raft"), Network: n.network, Machine: n.replica,
		KeptEntries: cmp.Or(cfg.keptEntries, replication.DefaultKeptEntries), LeastTimeout: cfg.leastTimeout,
		Fitness: n.fitness, Epochs: epochs{n}, Unposted: n.unposted, Stop: stop, Log: log})
	if err != nil {
		n.ledger.Close()
		return nil, err
	}
	n.view = posted.New(posted.Options{Genesis: g, Ledger: n.lookout, Sources: follow.OwnVerifiers(g, n.ledger, cfg.Snapshot), Replica: n.replica,
		Anchors: follow.Anchors(g, n.ledger),
		Path:    filepath.Join(data, "posted.checkpoint"), Saves: cmp.Or(cfg.saves, posted.DefaultSaves(g)), Stop: stop, Log: log})
	n.preview = preview.New(n.signingID, n.view, n.replica)
	n.poster = &poster.Poster{Genesis: g, Chain: n.signingID, Ledger: n.ledger, Replica: n.replica, View: n.view,
		KeyFiles: []string{filepath.Join(homeDir, OperatorKeyFile), filepath.Join(homeDir, NextOperatorKeyFile)},
		Leads:    func() bool { return n.member.Leader() == cfg.Name },
		Share:    poster.ShareOf(cfg.Name, members, func() string { return n.member.Leader() })}
	n.gate = intake.New(admission{n}, n.signingID)
	n.gate.Pace(g.BlockTime())
	n.gate.Clock, n.router.Clock = cfg.clock, cfg.clock
	n.network.Handle(forward.Protocol, n.serveRelay)
	n.network.Handle(knockProtocol, n.serveKnock)
	n.network.Handle(keepup.Protocol, n.serveStanding)
	n.admitGateways(key, members)
	n.shareStates(noLog == nil)
	return n, nil
}

// openData makes the data folder this chain's, unless it is another's, and learns which of the chain's histories it is of.
func (n *node) openData(ctx context.Context, homeDir string) error {
	data := filepath.Join(homeDir, home.DataDir)
	path := filepath.Join(data, "chain")
	stored, err := dataFormat.ReadBytes(path)
	switch {
	case err == nil && !bytes.Equal(stored, n.chain[:]):
		return fmt.Errorf("%s holds the data of chain %x, but %s describes chain %s", data, stored, genesis.FileName, n.chain)
	case err != nil && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, disk.ErrDamaged):
		return err
	}
	n.lookout, err = follow.OpenLookout(ctx, n.genesis, n.ledger, follow.LookoutConfig{Home: homeDir, Signs: true, Log: n.log})
	if err != nil {
		return err
	}
	n.signingID, _ = n.lookout.SigningID() // if it is not current, the lookout ends this life
	if _, err := dataFormat.ReadBytes(path); err == nil {
		return nil
	}
	return dataFormat.WriteBytes(path, n.chain[:])
}
