// Package sequencer is the node that orders transactions and posts them.
//
// A transaction passes through its sub-packages in this order:
//
//	intake   any node checks its form, its sender's share and its signature
//	relay    takes it to the leader, over a link from package peer
//	leader   gives it a ticket and puts it in a frame, asking preview for its work
//	quorum   commits the frame to a majority's disks: it is accepted
//	backlog  is the committed state, in which frames become chunks
//	poster   sends the chunk to the ledger
//	posted   finds the chunk in a signed block, and the leader commits that: it is posted
//
// This package joins them, and serves the API.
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
	"github.com/tidewell/quayside/internal/durable"
	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/keyfile"
	"github.com/tidewell/quayside/internal/nodehome"
	"github.com/tidewell/quayside/internal/sequencer/backlog"
	"github.com/tidewell/quayside/internal/sequencer/intake"
	"github.com/tidewell/quayside/internal/sequencer/job"
	"github.com/tidewell/quayside/internal/sequencer/peer"
	"github.com/tidewell/quayside/internal/sequencer/posted"
	"github.com/tidewell/quayside/internal/sequencer/poster"
	"github.com/tidewell/quayside/internal/sequencer/preview"
	"github.com/tidewell/quayside/internal/sequencer/quorum"
	"github.com/tidewell/quayside/internal/sequencer/relay"
	"github.com/tidewell/quayside/internal/serve"
	"github.com/tidewell/quayside/internal/tcp"
	"github.com/tidewell/quayside/internal/uplink"
	"github.com/tidewell/quayside/internal/wake"
)

// dataFormat versions the layout of data/, and names the chain that it belongs to.
var dataFormat = durable.Format{Name: "seq-data", Version: 1}

type node struct {
	cfg     Config
	genesis *genesis.Genesis
	chain   frame.ChainID
	block   backlog.Size
	log     *slog.Logger
	metrics *metrics

	ledger  *uplink.Client
	network *peer.Network
	member  *quorum.Member
	replica *backlog.Replica
	view    *posted.View
	preview *preview.Preview
	poster  *poster.Poster
	router  *relay.Router
	gate    *intake.Gate

	roleChanged wake.Signal
	session     atomic.Pointer[session] // nil unless this node leads and takes jobs
	horizon     atomic.Uint64           // see [epochs.sound]; 0 until it is known
	streams     atomic.Int64
	feeds       atomic.Int64
}

// Run runs a sequencer until ctx ends, and then returns nil. It returns an
// error if the node cannot go on, such as when its disk is full or damaged.
func Run(ctx context.Context, home string, cfg Config, log *slog.Logger) error {
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	// The port comes first: it keeps a second process away from the same disk.
	listener, err := tcp.Listen(cfg.PeerListen)
	if err != nil {
		return fmt.Errorf("peer port: %w", err)
	}
	defer listener.Close()
	n, err := open(home, cfg, log, stop)
	if err != nil {
		return err
	}
	defer n.ledger.Close()
	defer n.member.Close()

	server := serve.New(n.ready)
	n.metrics = newMetrics(n, server.Metrics)
	path, handler := apiconnect.NewSequencerServiceHandler(service{n}, serve.HandlerOptions(job.MaxBytes))
	server.Service(path, dropStalledReaders(handler))
	log.Info("sequencer started", "name", cfg.Name, "listen", cfg.Listen, "chain", n.chain.String())

	var parts sync.WaitGroup
	parts.Go(func() { stop(server.Run(running, cfg.Config)) })
	parts.Go(func() { stop(n.member.Run(running, n.roleChanged.Notify)) })
	parts.Go(func() { stop(n.view.Run(running)) })
	parts.Go(func() { n.network.Serve(running, listener) })
	parts.Go(func() { n.router.Run(running, n.network, n.member.Leader) })
	for _, part := range []func(context.Context){n.preview.Run, n.poster.Run, n.gate.Run, n.lead, n.yield, epochs{n}.sound, n.logProblems} {
		parts.Go(func() { part(running) })
	}
	parts.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(running)
}

func open(home string, cfg Config, log *slog.Logger, stop func(error)) (*node, error) {
	g, err := genesis.Load(filepath.Join(home, genesis.FileName))
	if err != nil {
		return nil, err
	}
	key, err := keyfile.Read(filepath.Join(home, nodehome.KeyFile))
	if err != nil {
		return nil, err
	}
	if err := cfg.validate(keyfile.Public(key)); err != nil {
		return nil, fmt.Errorf("sequencer configuration: %w", err)
	}
	n := &node{cfg: cfg, genesis: g, chain: g.ID(), block: backlog.BlockSize(g.Limits), log: log,
		replica: backlog.NewReplica(stop), router: relay.NewRouter()}
	data := filepath.Join(home, nodehome.DataDir)
	if err := claim(data, n.chain); err != nil {
		return nil, err
	}
	members := make([]peer.Member, len(cfg.Peers))
	for i, p := range cfg.Peers {
		members[i] = peer.Member{Name: p.Name, Address: p.Address, Key: p.Key}
	}
	if n.network, err = peer.New(cfg.Name, key, members, n.chain.String()); err != nil {
		return nil, err
	}
	if n.ledger, err = uplink.New(g, cfg.Ledger); err != nil {
		return nil, err
	}
	n.member, err = quorum.Open(quorum.Options{Dir: filepath.Join(data, "raft"), Network: n.network, Machine: n.replica,
		KeptEntries: cmp.Or(cfg.keptEntries, quorum.DefaultKeptEntries), Fitness: n.fitness, Epochs: epochs{n}, Stop: stop, Log: log})
	if err != nil {
		n.ledger.Close()
		return nil, err
	}
	n.view = posted.New(posted.Options{Genesis: g, Ledger: n.ledger, Network: n.network, Replica: n.replica,
		Path: filepath.Join(data, "posted.checkpoint"), SaveEffort: cmp.Or(cfg.saveEffort, posted.DefaultSaveEffort), Stop: stop, Log: log})
	n.preview = preview.New(n.chain, n.view, n.replica)
	n.poster = &poster.Poster{Genesis: g, Chain: n.chain, Ledger: n.ledger, Replica: n.replica, View: n.view,
		KeyFiles: []string{filepath.Join(home, OperatorKeyFile), filepath.Join(home, NextOperatorKeyFile)},
		Leading:  func() bool { return n.member.Leader() == cfg.Name }}
	n.gate = intake.New(admission{n}, n.chain, n.block.Signatures)
	n.network.Handle(relay.Protocol, n.serveRelay)
	return n, nil
}

// claim makes data the folder of this chain, unless it is another's.
func claim(data string, chain frame.ChainID) error {
	path := filepath.Join(data, "chain")
	stored, err := dataFormat.ReadBytes(path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		if err := durable.MkdirAll(data); err != nil {
			return err
		}
		return dataFormat.WriteBytes(path, chain[:])
	case err == nil && !bytes.Equal(stored, chain[:]):
		return fmt.Errorf("%s holds the data of chain %x, but %s describes chain %s", data, stored, genesis.FileName, chain)
	}
	return err
}
