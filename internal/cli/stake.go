package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/clock"
)

type stakeCmd struct {
	Show    stakeShowCmd    `cmd:"" help:"Show what a challenger's key has locked, and when it is free."`
	Release stakeReleaseCmd `cmd:"" help:"Take a stake back into the key's ledger balance."`
}

type stakeShowCmd struct {
	clusterFlags
	Key     string `env:"QUAYSIDE_KEY" type:"path" help:"The challenger's key file."`
	Address string `help:"Its ledger address, in place of the key."`
}

func (stakeShowCmd) Help() string { return "Example:\n\n  quayside stake show --key challenger.key" }

func (s stakeShowCmd) Run(ctx context.Context, out *Output) error {
	return s.with(ctx, func(ctx context.Context, c *client.Client) error {
		address, err := addressOr(s.Address, s.Key)
		if err != nil {
			return err
		}
		account, err := c.LedgerAccount(ctx, address)
		if err != nil {
			return err
		}
		heading := fmt.Sprintf("Stakes of %s, as of block %d:", cmp.Or(s.Address, address.Checksummed()), account.Height)
		return out.Result(account, "%s", orNothing(append([]string{heading}, describeStakes(c, account)...)))
	})
}

func describeStakes(c *client.Client, account *api.LedgerGetAccountResponse) (lines []string) {
	for _, stake := range account.Stakes {
		lines = append(lines, "  "+describeStake(c, stake, account.Height))
	}
	return lines
}

func describeStake(c *client.Client, stake *api.LedgerStake, height uint64) string {
	what := fmt.Sprintf("%s locked as stake %d", c.FormatAmount(genesis.BondAsset, stake.Amount), stake.Number)
	soonest := blocksTime(c, max(stake.ReleasableHeight, height+1)-height)
	switch {
	case stake.Releasable:
		return what + ", which `quayside stake release` gives back"
	case stake.WaitsForBatch != 0:
		return fmt.Sprintf("%s, until batch %d is decided and for at least %v", what, stake.WaitsForBatch, soonest)
	}
	return fmt.Sprintf("%s, for about %v more", what, soonest)
}

type stakeReleaseCmd struct {
	clusterFlags
	Key  string `required:"" env:"QUAYSIDE_KEY" type:"path" help:"The challenger's key file."`
	Wait bool   `help:"Wait until each stake is free."`
}

func (stakeReleaseCmd) Help() string {
	return "It costs nothing, and needs only the ledger's nodes. A challenger that is running keeps its stake in use, so stop it first.\n\n" +
		"Example:\n\n  quayside stake release --key challenger.key --wait"
}

func (s stakeReleaseCmd) Run(unhurried context.Context, out *Output) error {
	return s.with(unhurried, func(_ context.Context, c *client.Client) error {
		key, err := client.ReadKey(s.Key)
		if err != nil {
			return err
		}
		r := releaser{client: c, out: out, key: key, wait: s.Wait, waitsFor: map[uint64]uint64{}}
		for done := false; !done; {
			ctx, cancel := context.WithTimeoutCause(unhurried, s.Timeout, fmt.Errorf("gave up after %v", s.Timeout))
			done, err = r.step(ctx)
			cancel()
			if err != nil {
				return err
			}
		}
		if r.released == 0 {
			return out.Result(map[string]any{"released": c.FormatAmount(genesis.BondAsset, 0)}, "The key has no stake.")
		}
		amount := c.FormatAmount(genesis.BondAsset, r.released)
		return out.Result(map[string]any{"released": amount}, "Released %s into the key's ledger balance.", amount)
	})
}

type releaser struct {
	client   *client.Client
	out      *Output
	key      ed25519.PrivateKey
	wait     bool
	waitsFor map[uint64]uint64 // by stake: the last batch that it backed when first seen
	released uint64
}

// step releases a stake that is free, or else waits a block.
func (r *releaser) step(ctx context.Context) (done bool, _ error) {
	c := r.client
	account, err := c.LedgerAccount(ctx, client.AddressOf(r.key))
	if err != nil || len(account.Stakes) == 0 {
		return true, err
	}
	for _, stake := range account.Stakes {
		if stake.Releasable {
			r.released += stake.Amount
			r.out.Progress("Releasing stake %d, of %s.", stake.Number, c.FormatAmount(genesis.BondAsset, stake.Amount))
			return false, c.ReleaseStake(ctx, r.key, stake)
		}
	}
	for _, stake := range account.Stakes {
		state := describeStake(c, stake, account.Height)
		switch batch, seen := r.waitsFor[stake.Number]; {
		case !r.wait:
			return true, exitError{fmt.Errorf("the key still has %s; add --wait to release it then", state), exitNotTaken}
		case !seen:
			r.waitsFor[stake.Number] = stake.WaitsForBatch
			r.out.Progress("Waiting: the key has %s.", state)
		case stake.WaitsForBatch > batch+1: // one backing may have been on its way when its challenger stopped
			return true, exitError{errors.New("a challenger is still backing new batches with this key; stop it first"), exitNotTaken}
		}
	}
	if !clock.Sleep(ctx, c.Genesis().BlockTime()) {
		return true, context.Cause(ctx)
	}
	return false, nil
}
