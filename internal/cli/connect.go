package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// Exit codes of the commands that use a cluster.
const (
	exitNotTaken     = 3
	exitUnknown      = 4
	exitOutcome      = 5
	exitNotFound     = 8
	exitBadProof     = 9
	exitLacks        = 10
	exitShortHistory = 11
)

// clusterFlags say which cluster a command uses, and for how long it tries.
type clusterFlags struct {
	networkFlag
	Timeout time.Duration `default:"2m" help:"How long to keep trying."`
}

// with runs use on a client, and gives its error an exit code.
func (f clusterFlags) with(ctx context.Context, use func(context.Context, *client.Client) error) error {
	n, err := f.load()
	if err != nil {
		return err
	}
	c, err := client.New(n)
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeoutCause(ctx, f.Timeout, fmt.Errorf("gave up after %v", f.Timeout))
	defer cancel()
	err = use(ctx, c)
	_, coded := errors.AsType[exitError](err)
	_, failed := errors.AsType[*client.OutcomeError](err)
	_, refunded := errors.AsType[*client.RefundError](err)
	switch {
	case coded:
		return err
	case failed || refunded:
		return exitError{err, exitOutcome}
	case errors.Is(err, client.ErrUnknown):
		return exitError{err, exitUnknown}
	case errors.Is(err, client.ErrNotTaken) || errors.Is(err, client.ErrOldRules):
		return exitError{err, exitNotTaken}
	case client.IsDropped(err):
		return exitError{err, exitShortHistory}
	case client.IsNotFound(err) || errors.Is(err, client.ErrNoAccount):
		return exitError{err, exitNotFound}
	}
	return err
}

// usage marks err, if any, as a mistake in what was typed.
func usage(err error) error {
	if err == nil {
		return nil
	}
	return exitError{err, exitUsage}
}

// accountFlags say whose account a read is about.
type accountFlags struct {
	clusterFlags
	Key     string  `env:"QUAYSIDE_KEY" type:"path" help:"The account that this key opened."`
	Account *uint64 `env:"QUAYSIDE_ACCOUNT" type:"account" help:"The account with this number."`

	onlyKeyTyped bool // so any Account is the environment's
}

// AfterApply is called by the parser.
func (f *accountFlags) AfterApply(command *kong.Context) error {
	f.onlyKeyTyped = wasTyped(command, "key") && !wasTyped(command, "account")
	return nil
}

// wasTyped reports whether a flag is on the command line, and not only in the environment.
func wasTyped(command *kong.Context, flag string) bool {
	return slices.ContainsFunc(command.Path, func(step *kong.Path) bool { return step.Flag != nil && step.Flag.Name == flag })
}

func (f accountFlags) account(ctx context.Context, c *client.Client) (uint64, error) {
	if f.Account != nil && !f.onlyKeyTyped {
		return *f.Account, nil
	} else if f.Key == "" {
		return 0, usage(errors.New("say which account, with --account or --key"))
	}
	key, err := client.ReadKey(f.Key)
	if err != nil {
		return 0, err
	}
	if f.Account != nil {
		_, err := accountFromEnvironment(ctx, c, client.AddressOf(key))
		return *f.Account, err
	}
	entry, err := findEntry(ctx, c, client.AddressOf(key), nil)
	return entry.GetAccount(), err
}

// findEntry looks up a key's entry in an account, or else in the one that it opened.
func findEntry(ctx context.Context, c *client.Client, public client.Address, account *uint64) (*api.Key, error) {
	entry, err := lookUp(ctx, c, whereKeyWorks(public), func() (*api.Key, error) {
		if account != nil {
			return c.KeyIn(ctx, public, *account)
		}
		return c.OwnKey(ctx, public)
	})
	if err == nil {
		noteNumber(c, entry, account)
	}
	return entry, err
}

// findAccount looks up an account.
func findAccount(ctx context.Context, c *client.Client, number uint64) (*api.GetAccountResponse, error) {
	return lookUp(ctx, c, whetherOpen, func() (*api.GetAccountResponse, error) { return c.Account(ctx, number) })
}

// Questions for [lookUp].
const (
	whetherOpen   = "whether the account has been opened"
	whetherPosted = "whether it was posted"
)

// catchUp makes later reads include the ledger's newest block. A verifier may be a few blocks behind and not stale,
// which is too far to conclude that something never happened. Question is what the caller then could not tell.
func catchUp(ctx context.Context, c *client.Client, question string) error {
	const ledgerLag = 2                                       // the ledger's own answer may be this many blocks old
	ledger, err := c.LedgerAccount(ctx, c.Genesis().Operator) // any address would do
	for err == nil {
		var at *api.Position
		if at, err = c.Position(ctx); err != nil || at.Height >= ledger.Height+ledgerLag {
			break
		} else if !clock.Sleep(ctx, min(c.Genesis().BlockTime()/4, 100*time.Millisecond)) {
			err = context.Cause(ctx)
		}
	}
	if err != nil {
		return fmt.Errorf("cannot tell %s, since what the verifiers say may be out of date: %w", question, err)
	}
	return nil
}

func whereKeyWorks(public client.Address) string { return "where key " + public.Short() + " works" }

// lookUp reads something, and believes that it does not exist only once the verifiers have caught up.
func lookUp[T any](ctx context.Context, c *client.Client, question string, read func() (T, error)) (T, error) {
	found, err := read()
	if client.IsNotFound(err) || errors.Is(err, client.ErrNoAccount) {
		if err = catchUp(ctx, c, question); err == nil {
			return read()
		}
	}
	return found, err
}
