package validator

import (
	"context"
	"errors"
	"sync"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/node/validator/comet"
)

// term is a node's run of consensus in one era. The ports, the links and the state outlast it.
type term struct {
	*comet.Engine
	life context.Context
	end  context.CancelFunc
}

func (n *node) engine() *comet.Engine { return n.term.Load().Engine }

// beginTerm makes the engine for the block after the node's last. It must then be run.
func (n *node) beginTerm(ctx context.Context, network *comet.Network, previous *comet.Engine) error {
	last, err := n.lastRecord()
	if err != nil {
		return err
	}
	if n.disowns(last) {
		// If the act claims to have lost nothing, the others must hear of this block.
		return errors.Join(errDisowned, n.weigh(n.verify(n.ownWord(last))))
	}
	e := n.eraAt(uint64(n.store.Height()) + 1)
	vouched, err := n.vouchedFor(e)
	if err = errors.Join(err, n.weigh(nil)); err != nil {
		return err
	}
	t := new(term)
	t.life, t.end = context.WithCancel(ctx)
	n.app.save = func(b comet.Block) error { return n.save(t.life, b) }
	n.app.opening = n.openingOf(e)
	t.Engine, err = comet.New(t.life, comet.Config{
		Genesis: n.genesis, Era: e, Key: n.key, Network: network, Peers: n.linkAddresses(e), Dir: n.disk.consensus(),
		Last: last, Previous: previous, Vouched: vouched, Aloof: n.outdated(e),
		App: n.app, Side: receiptPost{n.chunks, e.Validators.Index(n.self), n.hooks.Tamper}, Log: n.log,
		DiskFailed: diskFailed, SignedTwice: n.metrics.doubleSigns.Inc, LastData: n.peers.lastData,
		Fail: func(err error) {
			if t.life.Err() == nil { // CometBFT's links outlive it, and find its files closed
				n.fail(err)
			}
		},
		Held: n.held.Load, Paused: func(height int64) bool { return n.pauseAt(e, uint64(height)).words != "" },
		Signed: n.hooks.Signed, Hasty: n.hooks.Hasty, Links: n.hooks.Links, WAL: n.hooks.WAL,
	})
	if err != nil {
		t.end()
		return err
	}
	n.term.Store(t)
	if previous != nil {
		n.log.Info("a new era begins", "era", e.Number, "kind", e.Kind, "height", e.First, "validators", len(e.Validators))
	}
	if !e.Validators.Has(n.self) && (previous == nil || previous.Era.Validators.Has(n.self)) {
		n.log.Warn("this node's key is not a validator, so it follows the ledger and does not vote", "era", e.Number)
	}
	return nil
}

// runTerms takes part in one era after another, until ctx ends or something fails. The first term has been begun.
func (n *node) runTerms(ctx context.Context, network *comet.Network, started func()) error {
	started = sync.OnceFunc(started)
	for {
		t := n.term.Load()
		tasks := taskGroup{ctx: t.life, fail: n.fail}
		err := t.Run(t.life, func() {
			started()
			tasks.start(n.catchUp, n.fetchReported, func(context.Context) error { return n.endInTime(t) })
		})
		t.end()
		tasks.Wait()
		if err != nil || ctx.Err() != nil {
			return err
		}
		if n.store.Height() != n.app.Progress().Height {
			return nil // a block was saved and not applied, which a start mends
		}
		if err := n.beginTerm(ctx, network, t.Engine); err != nil {
			return err
		}
	}
}

// endInTime ends a term once the next block is another era's.
func (n *node) endInTime(t *term) error {
	for {
		applied, changed := n.app.applied.Next(), n.eras.changed.Next()
		if n.eraAt(uint64(n.app.Progress().Height)+1).ID != t.Era.ID {
			t.Linger(t.life)
			t.end()
			return nil
		}
		select {
		case <-applied:
		case <-changed:
			if err := n.weigh(nil); err != nil {
				return err
			}
		case <-t.life.Done():
			return nil
		}
	}
}

// vouchedFor reports whether the node can know that its key has signed nothing in an era, beyond what its disk shows.
func (n *node) vouchedFor(e era.Era) (bool, error) {
	if p := n.eras.pledged.Load(); p == nil || p.Opens.ID != e.ID {
		return n.finish.covers(e, uint64(n.store.Height())+1), nil
	}
	// The key signed the act on this disk, so its first vote in the era would be here too.
	record, err := comet.ReadRecord(n.disk.consensus(), e)
	return !record.Exists || n.finish.covers(e, uint64(n.store.Height())+1), err
}

// lastRecord returns the node's last block, or nil before block 1.
func (n *node) lastRecord() (*signed.Record, error) {
	height := n.store.Height()
	if height == 0 {
		return nil, nil
	}
	last, err := n.store.load(height)
	if err != nil {
		return nil, n.store.explain(height, err)
	}
	return last, nil
}

// taskGroup runs tasks of which each stops the node if it fails.
type taskGroup struct {
	sync.WaitGroup
	ctx  context.Context
	fail func(error)
}

func (g *taskGroup) start(tasks ...func(context.Context) error) {
	for _, task := range tasks {
		g.Go(func() {
			if err := task(g.ctx); err != nil {
				g.fail(err)
			}
		})
	}
}
