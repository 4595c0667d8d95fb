package cli

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
)

// Exit codes of the commands that use a cluster.
const (
	exitNotTaken = 3
	exitUnknown  = 4
	exitOutcome  = 5
)

// clusterFlags say which cluster a command uses.
type clusterFlags struct {
	Network string        `env:"QUAYSIDE_NETWORK" default:"${devnet}" help:"The cluster's network.toml, or its folder."`
	Timeout time.Duration `default:"2m" help:"How long to keep trying."`
}

// with runs use on a client, and gives its error an exit code.
func (f clusterFlags) with(ctx context.Context, use func(context.Context, *client.Client) error) error {
	c, err := client.Open(f.Network)
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w; start a cluster with `quayside devnet`, or name one with --network", err)
	} else if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeoutCause(ctx, f.Timeout, fmt.Errorf("gave up after %v", f.Timeout))
	defer cancel()
	err = use(ctx, c)
	_, failed := errors.AsType[*client.OutcomeError](err)
	switch {
	case failed:
		return exitError{err, exitOutcome}
	case errors.Is(err, client.ErrNotTaken):
		return exitError{err, exitNotTaken}
	case errors.Is(err, client.ErrUnknown):
		return exitError{err, exitUnknown}
	}
	return err
}

// signerFlags say who signs a transaction, and how it travels.
type signerFlags struct {
	clusterFlags
	Key     string  `required:"" env:"QUAYSIDE_KEY" type:"path" help:"Your key file."`
	Account *uint64 `help:"The account to act for, if the key was added to it. By default, the one that the key opened."`
	Force   bool    `help:"Go through the ledger's inbox, which needs no sequencer. The key's ledger address pays a fee."`
}

func keyEntry(ctx context.Context, c *client.Client, key ed25519.PrivateKey, account *uint64) (*api.Key, error) {
	if account != nil {
		return c.KeyIn(ctx, client.AddressOf(key), *account)
	}
	return c.OwnKey(ctx, client.AddressOf(key))
}

// do posts one transaction and returns its record, or an error unless all of it was "ok".
func (f signerFlags) do(ctx context.Context, out *Output, c *client.Client, ops ...client.Op) (*api.Transaction, error) {
	key, err := client.ReadKey(f.Key)
	if err != nil {
		return nil, err
	}
	entry, err := keyEntry(ctx, c, key, f.Account)
	if err != nil {
		return nil, err
	}
	var sent *client.Sent
	if f.Force {
		if sent, err = c.Force(ctx, key, key, entry, ops...); err != nil {
			return nil, err
		}
		out.Progress("The ledger has %s, and will post it within %d blocks.", sent.ID, c.Genesis().Limits.InboxBlocks)
	} else {
		signer, err := c.SignerFor(ctx, key, entry)
		if err != nil {
			return nil, err
		}
		if sent, err = signer.Send(ctx, ops...); err != nil {
			return nil, err
		}
		if err := sent.Accepted(ctx); err != nil {
			return nil, err
		}
		out.Progress("Accepted as %s; waiting for a ledger block.", sent.ID)
	}
	tx, err := sent.Outcome(ctx)
	if err != nil {
		return nil, err
	}
	return tx, client.Failure(tx)
}
