package ledger

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"github.com/cometbft/cometbft/crypto/ed25519"

	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/durable"
	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/keyfile"
	"github.com/tidewell/quayside/internal/ledger/signed"
	"github.com/tidewell/quayside/internal/nodehome"
	"github.com/tidewell/quayside/internal/serve"
	"github.com/tidewell/quayside/internal/uplink"
)

// Run is a validator with its files in home. It returns nil once ctx has ended,
// or else the error that stopped it.
func Run(ctx context.Context, home string, cfg Config, log *slog.Logger) error {
	return RunWithHooks(ctx, home, cfg, Hooks{}, log)
}

// RunWithHooks is [Run] for a validator that behaves as hooks say.
func RunWithHooks(ctx context.Context, home string, cfg Config, hooks Hooks, log *slog.Logger) error {
	s, err := loadSetup(home, cfg, hooks, log)
	if err != nil {
		return err
	}
	unlock, err := durable.LockDir(string(s.disk))
	if err != nil {
		return s.disk.explain(err)
	}
	defer unlock()
	if err := durable.MkdirAll(filepath.Dir(s.disk.wal())); err != nil {
		return s.disk.explain(err)
	}
	for ctx.Err() == nil {
		err := (&node{setup: s}).run(ctx)
		if leap, ok := errors.AsType[*leapError](err); ok {
			err = s.disk.save(s.id, leap.to)
		}
		if err != nil {
			return s.disk.explain(err)
		}
	}
	return nil
}

// setup is what a node knows before it opens its data.
type setup struct {
	cfg         Config
	hooks       Hooks
	log         *slog.Logger
	genesis     *genesis.Genesis
	genesisText []byte
	id          frame.ChainID
	validators  *signed.Validators
	timing      timing
	key         ed25519.PrivKey
	self        genesis.Address
	opening     string
	disk        disk
}

func loadSetup(home string, cfg Config, hooks Hooks, log *slog.Logger) (*setup, error) {
	g, err := genesis.Load(filepath.Join(home, genesis.FileName))
	if err != nil {
		return nil, err
	}
	key, err := keyfile.Read(filepath.Join(home, nodehome.KeyFile))
	if err != nil {
		return nil, err
	}
	if hooks.Machines == nil {
		hooks.Machines = chain.BuiltIn()
	}
	s := &setup{
		cfg: cfg, hooks: hooks, log: log, genesis: g, id: g.ID(),
		validators: signed.NewValidators(g), timing: newTiming(g.BlockTime()),
		key: ed25519.PrivKey(key), self: keyfile.Public(key),
		opening: filepath.Join(home, nodehome.OpeningFile), disk: disk(filepath.Join(home, nodehome.DataDir)),
	}
	if s.genesisText, err = g.Marshal(); err != nil {
		return nil, err
	}
	if err := cfg.validate(g, s.self); err != nil {
		return nil, err
	}
	return s, s.checkOpening()
}

func (s *setup) checkOpening() error {
	file, err := os.Open(s.opening)
	if err != nil {
		return fmt.Errorf("a ledger node serves the opening balances: %w", err)
	}
	defer file.Close()
	digest := sha256.New()
	if _, err := io.Copy(digest, file); err != nil {
		return err
	}
	if [sha256.Size]byte(digest.Sum(nil)) != s.genesis.Opening.Hash {
		return fmt.Errorf("%s does not have the hash that the genesis gives; copy it again from another ledger node", s.opening)
	}
	return nil
}

// node is one run of a validator, from opening its data to stopping.
type node struct {
	*setup
	fail    func(error)
	metrics *metrics
	store   *blockStore
	app     *app
	engine  *engine
}

func (n *node) run(outer context.Context) error {
	ctx, stop := context.WithCancelCause(outer)
	defer stop(nil)
	n.fail = stop
	server := serve.New(n.ready)
	n.metrics = newMetrics(server.Metrics)
	err := n.open(ctx)
	if err == nil {
		n.engine, err = n.startEngine(ctx)
	}
	if err != nil {
		if outer.Err() != nil {
			return nil
		}
		return err
	}
	n.mount(server)
	n.log.Info("ledger node started", "validator", n.self.Short(), "height", n.store.Height(), "listen", n.cfg.Listen)

	var tasks sync.WaitGroup
	for _, task := range []func(context.Context) error{
		func(ctx context.Context) error { return server.Run(ctx, n.cfg.Config) },
		n.saveCheckpoints, n.rejoin, n.catchUp,
	} {
		tasks.Go(func() {
			if err := task(ctx); err != nil {
				stop(err)
			}
		})
	}
	for _, peer := range n.cfg.Peers {
		if peer.Key != n.self {
			go n.engine.links.dial(ctx, peer) // not waited for: a greeting to a frozen peer takes seconds
		}
	}
	<-ctx.Done()
	n.engine.links.close()
	tasks.Wait()
	if cause := context.Cause(ctx); !errors.Is(cause, context.Cause(outer)) {
		return cause
	}
	return nil
}

// open brings the state up to the last block on disk. A crash at any write leaves
// a checkpoint and an unbroken run of blocks after it, and nothing else is read.
func (n *node) open(ctx context.Context) error {
	checkpoint, oldest, err := n.disk.restore(n.genesis, n.hooks.Machines)
	if err != nil {
		return err
	}
	n.store = newBlockStore(n.disk.blocks(), oldest)
	n.app = &app{timing: n.timing, keepBlocks: n.cfg.KeepBlocks, metrics: n.metrics, log: n.log, fail: n.fail, censor: n.hooks.Censor}
	n.app.begin(checkpoint)

	var last *signed.Record
	height := int64(checkpoint.State.Height())
	if height > 0 {
		if last, err = n.store.load(height); err != nil {
			return n.store.explain(height, err)
		}
	}
	for height++; ctx.Err() == nil; height++ {
		record, err := n.store.load(height)
		if errors.Is(err, os.ErrNotExist) {
			break
		} else if err != nil {
			return err
		}
		block := uplink.NewBlock(record)
		if block.PriorState != n.app.progress.Load().hash {
			return fmt.Errorf("%s: %w", n.store.path(height), uplink.ErrStateMismatch)
		}
		if _, err := n.app.apply(block.Txs, block.Time); err != nil {
			return err
		}
		last = record
	}
	if last != nil {
		parts := last.Parts()
		n.store.publish(last.Block, parts, last.Commit, signed.EncodeRecord(last.Commit, parts))
	}
	return ctx.Err()
}
