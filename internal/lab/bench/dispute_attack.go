package bench

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/user/amount"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

// Attack is false roots brought against a running cluster, and the judging of
// what becomes of them. Call Fund before the cluster is founded, and Run once it has traffic.
type Attack struct {
	liar.Config
	// Crowd is more stakes, of another key, that back true roots only to fill the
	// queue of backings. They come CrowdDelay blocks after the first batch is sealed.
	Crowd      int
	CrowdDelay uint64
	Progress   func(format string, args ...any)

	settle   <-chan struct{}             // if set, Run goes on until this closes and all is final
	sent     []genesis.Balance           // what its keys were given after genesis
	censors  []genesis.Address           // validators that never hear the honest side
	eachStep func(*referee, *ledgerView) // called after each block
}

// NewAttack returns the usual attack on the first full batch: falseRoots liars
// who diverge at different steps and play every style that brings a false root.
func NewAttack(falseRoots int, seed uint64, progress func(string, ...any)) *Attack {
	styles := []cast.Style{
		cast.Prompt, cast.Jam, cast.Slow, cast.Silent, cast.Prompt, cast.Ambush, cast.Copy, cast.Stall, cast.Wild, cast.Cheat, cast.Replay,
	}
	return &Attack{Progress: progress,
		Key: benchKey(seed, 0), Lie: liar.Mixed, Seed: seed,
		Count: falseRoots, Styles: styles, Batch: 2}
}

// benchKey returns a key that no account of the population has.
func benchKey(seed uint64, n int) ed25519.PrivateKey { return seeded.PrivateKey(^seed, uint64(n)) }

func (a *Attack) crowdKey() ed25519.PrivateKey { return benchKey(a.Seed, 1+fillers) }

// Fund gives the liars their bonds, and each verifier one. o.Genesis must be set.
func (a *Attack) Fund(o *devnet.Options) {
	o.VerifierBonds = 1
	// The chain has traffic, so only a forged signature needs the inbox, and a bond is plenty for its fee.
	o.Grants = append(o.Grants, deploy.Grant{Address: keyfile.Public(a.Key), Bonds: a.Bonds() + 1})
	if a.Crowd > 0 {
		o.Grants = append(o.Grants, deploy.Grant{Address: keyfile.Public(a.crowdKey()), Bonds: a.Crowd})
	}
}

// Run attacks, and returns once the batches under attack are decided. If there
// are figures it returns them, even beside an error; a broken promise is one.
func (a *Attack) Run(ctx context.Context, cluster *devnet.Cluster) (*DisputeFigures, error) {
	a.Genesis, a.Ledgers, a.Dir = cluster.Genesis, cluster.Ledger, cmp.Or(a.Dir, cluster.Dir)
	r := newReferee(a)
	r.assets = amount.Of(a.Genesis.Assets)
	a.OnRoot = func(batch uint64, root merkle.Hash) { r.truth.Store(batch, root) }
	var report liar.Report
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		defer close(r.liarDone)
		if report, err = liar.Run(ctx, a.Config); err != nil {
			err = fmt.Errorf("the liars: %w", err)
		}
		return err
	})
	if a.Crowd > 0 {
		group.Go(func() error { return a.runCrowd(ctx) })
	}
	group.Go(func() error { return r.follow(ctx, cluster.Ledger) })
	err := group.Wait()
	figures := r.finish(report)
	return figures, errors.Join(err, figures.err())
}

// missed fails a run that was easier than was asked for. Stakes that only crowd come as they are needed.
func (a *Attack) missed(locked int) error {
	if wanted := a.Count + a.Richer; locked < wanted && !slices.Contains(a.Styles, cast.Crowd) {
		return fmt.Errorf("only %d of the liars' %d stakes got in before the window closed; give them more cores, or longer blocks", locked, wanted)
	}
	return nil
}

func (a *Attack) runCrowd(ctx context.Context) error {
	crowd := a.Config
	crowd.Key, crowd.Delay, crowd.Lie, crowd.Together = a.crowdKey(), a.CrowdDelay, liar.WrongFirstStep, false
	// With so long a lead, all of them are offered at once.
	crowd.Attack = cast.Attack{Count: a.Crowd, Styles: []cast.Style{cast.Throw}, Batch: a.Batch, Batches: a.Batches, Lead: uint64(a.Crowd)}
	if _, err := liar.Run(ctx, crowd); err != nil {
		return fmt.Errorf("the crowd: %w", err)
	}
	return nil
}
