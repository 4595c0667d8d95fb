package bench

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/internal/devnet"
	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/keyfile"
	"github.com/tidewell/quayside/internal/liar"
	"github.com/tidewell/quayside/internal/liar/cast"
	"github.com/tidewell/quayside/internal/workload"
)

// Stakes, in minimum bonds. A poor liar's is one.
const (
	honestBonds = 10
	richBonds   = 20
)

// Attack is false roots brought against a running cluster, and the judging of
// what becomes of them. Call Fund before the cluster is founded, and Run once it has traffic.
type Attack struct {
	liar.Config
	Progress func(format string, args ...any)

	settle   <-chan struct{}             // if set, Run goes on until this closes and all is final
	censors  []genesis.Address           // validators that never hear the honest side
	eachStep func(*referee, *ledgerView) // called after each block
}

// NewAttack returns the usual attack on the first full batch: falseRoots liars
// who diverge at different steps and play every style that brings a false root.
// A quarter of them stake more than a verifier, as far as leaves verifiers covered.
func NewAttack(falseRoots, verifiers int, seed uint64, g *genesis.Genesis, progress func(string, ...any)) *Attack {
	styles := []cast.Style{
		cast.Prompt, cast.Jam, cast.Slow, cast.Silent, cast.Prompt, cast.Ambush, cast.Copy, cast.Stall, cast.Wild, cast.Cheat, cast.Replay,
	}
	return &Attack{Progress: progress, Config: liar.Config{
		Key: benchKey(seed, 0), Lie: liar.Mixed, Seed: seed,
		Attack: cast.Attack{
			Count: falseRoots, Stake: g.Game.MinBond, Styles: styles, Batch: 2,
			Richer: max(min(falseRoots/4, g.Game.Cover-verifiers), 0), RichStake: richBonds * g.Game.MinBond,
		},
	}}
}

// benchKey returns a key that no account of the population has.
func benchKey(seed uint64, n int) ed25519.PrivateKey { return workload.PrivateKey(^seed, uint64(n)) }

// liarFunds leaves the liars something for fees.
func (a *Attack) liarFunds() uint64 { return a.Funds() + a.Stake }

// Fund gives the liars and the verifiers their money. o.Genesis must be set.
func (a *Attack) Fund(o *devnet.Options) {
	o.VerifierFunds = honestBonds * o.Genesis.Game.MinBond
	o.Genesis.Balances = append(o.Genesis.Balances,
		genesis.Balance{Address: keyfile.Public(a.Key), Asset: genesis.BondAsset, Amount: a.liarFunds()})
}

// Run attacks, and returns once the batches under attack are decided. If there
// are figures it returns them, even beside an error; a broken promise is one.
func (a *Attack) Run(ctx context.Context, cluster *devnet.Cluster) (*DisputeFigures, error) {
	a.Genesis, a.Ledgers, a.Dir = cluster.Genesis, cluster.Ledger, cmp.Or(a.Dir, cluster.Dir)
	r := newReferee(a)
	var report liar.Report
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		defer close(r.liarDone)
		if report, err = liar.Run(ctx, a.Config); err != nil {
			err = fmt.Errorf("the liars: %w", err)
		}
		return err
	})
	group.Go(func() error { return r.follow(ctx, cluster.Ledger) })
	err := group.Wait()
	figures := r.finish(report)
	return figures, errors.Join(err, figures.err())
}
