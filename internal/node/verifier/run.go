package verifier

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/verifier/defender"
	"github.com/tidewell/quayside/internal/node/verifier/reads"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// node is a running verifier: a replica, and the parts that its configuration adds.
type node struct {
	*replica.Replica
	cfg       Config
	historian *reads.Historian   // nil if it serves no reads
	service   *reads.Service     // likewise
	defender  *defender.Defender // nil if it has no key

	alertsRaised *prometheus.CounterVec
}

// Run runs a verifier in home until ctx ends, and then returns nil. It returns
// early only if it cannot go on: the disk fails, or is full and the node has no key, or the chain needs a
// guest image that this build lacks.
func Run(ctx context.Context, home string, cfg Config, log *slog.Logger) error {
	return runNodes(ctx, func() (*node, error) { return newNode(home, cfg, log) })
}

// runNodes replaces a node by a new one each time that its state must be rebuilt.
func runNodes(ctx context.Context, next func() (*node, error)) error {
	n, err := next()
	if err != nil {
		return err
	}
	unlock, err := disk.LockDir(n.Data)
	if err != nil {
		n.Up.Close()
		return err
	}
	defer unlock()
	for {
		again, err := n.Successor(n.run(ctx))
		if again == nil {
			return n.advise(err)
		}
		if n, err = next(); err != nil {
			return err
		}
		again(n.Replica)
	}
}

func newNode(homeDir string, cfg Config, log *slog.Logger) (*node, error) {
	if err := cfg.validate(); err != nil {
		return nil, err
	}
	g, err := home.LoadGenesis(filepath.Join(homeDir, genesis.FileName))
	if err != nil {
		return nil, err
	}
	if _, err := ledger.New(g); err != nil {
		return nil, err
	}
	key := cfg.Key
	if key == nil {
		key, err = keyfile.Read(filepath.Join(homeDir, home.KeyFile))
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	if key == nil && cfg.NoReads {
		return nil, fmt.Errorf("this challenger has no %s, and with `no_reads` it would do nothing", filepath.Join(homeDir, home.KeyFile))
	}
	up, err := ledgerclient.New(g, cfg.Ledger)
	if err != nil {
		return nil, err
	}
	n := &node{Replica: replica.New(g, up, homeDir, log), cfg: cfg}
	n.Sources, n.Lenders, n.alertsRaised = cfg.Snapshot, cfg.HistoryFrom, newAlertCounter(n.Metrics)
	if key != nil {
		n.defender = defender.New(n.Replica, defender.Config{Key: key, Stake: cfg.Stake, MayBack: cfg.MayBack})
	}
	if !cfg.NoReads {
		keeping, err := n.keeping(homeDir, key)
		if err != nil {
			up.Close()
			return nil, err
		}
		n.historian = reads.NewHistorian(n.Replica, keeping)
		n.service = reads.NewService(n.historian, n.status)
	}
	if cfg.Hear != nil {
		n.tellVerdicts(cfg.Hear)
	}
	return n, nil
}

func (n *node) run(ctx context.Context) error {
	n.FromStart(n.serve)
	n.OnceOpen(n.reportAlerts)
	return n.Run(ctx)
}

// advise adds what the operator can do about the error that stopped the node.
func (n *node) advise(err error) error {
	switch {
	case disk.Full(err):
		return fmt.Errorf("the disk is full: %w; free some space, and start again; nothing is lost", err)
	case errors.Is(err, ledgerclient.ErrStateMismatch):
		return fmt.Errorf("%w; either this node's release differs from the validators', or the ledger is not the one that it followed. "+
			"Keep %s, which may be the only copy of its history. %s", err, n.Data, follow.DeclareLoss)
	}
	return err
}
