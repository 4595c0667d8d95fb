package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// fundingBlocks is how long the faucet's payments may take to land.
const fundingBlocks = 50

// attach is [Dispute] on a devnet that somebody else runs.
func (c *DisputeConfig) attach(ctx context.Context) (*DisputeResult, error) {
	if c.Late > 0 || c.Crowd || c.Restart || c.Standby || c.Settle || c.Verifiers > 1 || c.VerifierCores > 0 ||
		c.VerifierCPUs+c.VerifierBinary+c.Keep != "" {
		return nil, errors.New("the nodes of a running cluster are not the benchmark's to found, start or kill; leave out those flags")
	}
	if _, err := os.Stat(filepath.Join(c.Attach, genesis.FileName)); err != nil {
		return nil, fmt.Errorf("%s holds no devnet: %w", c.Attach, err)
	}
	cluster, err := devnet.Open(ctx, devnet.Options{Dir: c.Attach})
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	g := cluster.Genesis
	c.Ledgers, c.BlockTime = len(g.Validators), g.BlockTime()
	attack, err := c.plan(g)
	if err != nil {
		return nil, err
	}
	attack.sent = []genesis.Balance{{Address: keyfile.Public(attack.Key), Amount: uint64(attack.Bonds()+1) * g.Game.MinBond}}
	if c.FullBlocks {
		attack.sent = append(attack.sent, fillerFunds(g, c.Seed)...)
	}
	c.Progress("Seed %d. Funding the attack from the faucet.", c.Seed)
	if err := fund(ctx, cluster, attack.sent); err != nil {
		return nil, fmt.Errorf("funding the attack: %w", err)
	}
	return c.run(cluster, workload.NewPopulation(c.Seed, c.Accounts), attack)
}

var errFunded = errors.New("every payment has landed")

// fund makes the faucet's first payments, and waits until they are in a block.
func fund(ctx context.Context, cluster *devnet.Cluster, funds []genesis.Balance) error {
	g, faucet := cluster.Genesis, keyfile.Public(cluster.Faucet)
	ctx, cancel := context.WithTimeout(ctx, time.Minute+fundingBlocks*g.BlockTime())
	defer cancel()
	state, err := ledger.New(g)
	if err != nil {
		return err
	}
	up, err := ledgerclient.New(g, cluster.Ledger)
	if err != nil {
		return err
	}
	defer up.Close()
	offered := false
	err = up.FollowState(ctx, state, func(b ledgerclient.Block, _ *ledger.Effects) error {
		next := state.Sequence(faucet)
		switch {
		case !offered && (next > 0 || state.Posted() > 0):
			return errors.New("the chain has been used, and an attack needs a new one")
		case next == uint64(len(funds)):
			return errFunded
		case b.Height < up.Tip().Height:
			return nil
		}
		var txs [][]byte
		for _, to := range funds[next:min(next+fillAhead, uint64(len(funds)))] {
			txs = append(txs, ledger.Sign(cluster.Faucet, state.SigningID(), &ledger.Send{Sequence: next + uint64(len(txs)), To: to.Address, Amount: to.Amount}))
		}
		if err := up.Submit(ctx, txs[0]); err != nil && !offered {
			return err
		}
		offered = true
		up.SubmitEach(ctx, txs[1:]...) // the blocks show what came of them
		return nil
	})
	if errors.Is(err, errFunded) {
		return nil
	}
	return err
}
