// Package liar cheats on purpose, against a real ledger, to show that it does not work.
//
// A liar is a verifier with a patch. It follows the ledger and replays every
// batch honestly, then backs roots from a replay that goes wrong at one step,
// and defends them with the honest strategy on that false trace. One process
// and one key play any number of stakes, in the styles of package cast.
//
// It loses what it stakes, so it runs only on a devnet.
package liar

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/ledgerclient"
)

// MaxCount is the most stakes that one process plays.
const MaxCount = 100_000

// defaultLead allows for seeing a block, signing, and the next proposal having been built already.
const defaultLead = 3

// Config describes an attack. Only Genesis, Ledgers, Key and Lie are needed.
type Config struct {
	Genesis *genesis.Genesis
	Ledgers []string
	Key     ed25519.PrivateKey // needs Bonds() bonds, and a little more to use the inbox
	Dir     string             // where a scratch folder is made; the system's by default
	Lie     Lie

	// Attack says who backs what and when. By default one prompt liar stakes a
	// bond, at once, as an operator would; Arrival cast.Challenge makes it
	// a false challenge. With Batch 0 it takes the first fresh batch that the lie
	// fits, and waits for one if need be.
	cast.Attack
	// Richer is how many of the liars put a second stake on their root.
	Richer int
	// Chained builds each root after the first on the liar's own, and not on the
	// true one. Lies about money are always chained.
	Chained bool
	// Together holds back all roots until the last of the batches is replayed.
	Together bool
	// Delay holds them back until so many blocks after the first batch was sealed.
	Delay uint64
	// Frugal replays no batch after the last that it lies about, so that slow blocks do not cost it its duels.
	Frugal bool

	Seed    uint64
	Log     *slog.Logger
	OnClaim func(Claim) // called when a lie has been made up, before it is backed
	// OnRoot is called with each batch's true root, before any lie about it.
	OnRoot func(batch uint64, root merkle.Hash)
}

var errFinished = errors.New("every batch of the attack is decided")

// Run attacks until every batch that it lied about is decided.
func Run(ctx context.Context, cfg Config) (Report, error) {
	if err := cfg.complete(); err != nil {
		return Report{}, err
	}
	up, err := ledgerclient.New(cfg.Genesis, cfg.Ledgers)
	if err != nil {
		return Report{}, err
	}
	defer up.Close()
	people, err := client.New(&client.Network{Genesis: cfg.Genesis, Ledger: cfg.Ledgers}) // only to write amounts
	if err != nil {
		return Report{}, err
	}
	defer people.Close()
	w, err := openWorld(ctx, cfg, up)
	if err != nil {
		return Report{}, err
	}
	defer w.close()

	ctx, cancel := context.WithCancel(ctx)
	a := newAttacker(cfg, up, w, people.FormatAmount)
	up.Statuses(ctx)
	a.startedAt = up.Tip().Height + 1
	err = up.FollowState(ctx, w.ledger, func(_ ledgerclient.Block, effects *ledger.Effects) error { return a.block(ctx, effects) })
	cancel()
	a.running.Wait()
	if errors.Is(err, errFinished) {
		err = nil
	}
	return a.report, err
}

// Bonds returns the most bonds that the attack locks.
func (c Config) Bonds() int { return int(c.gang().Bonds()) }

// gang returns the attack with a member for each stake.
func (c Config) gang() cast.Attack {
	a := c.Attack
	a.Count += c.Richer
	return a
}

// Check says why Run would refuse the attack, if it would.
func (c Config) Check() error { return c.complete() }

// complete fills in the defaults, and refuses an attack that cannot be made.
func (c *Config) complete() error {
	open := c.Genesis.Game.Open * int(c.Genesis.Terms().PeriodBlocks()/c.Genesis.Limits.BatchBlocks)
	c.Count, c.Batches, c.Lead = cmp.Or(c.Count, 1), cmp.Or(c.Batches, 1), cmp.Or(c.Lead, defaultLead)
	c.Arrival, c.Log = cmp.Or(c.Arrival, cast.First), cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	switch {
	case !c.Genesis.Devnet:
		return errors.New("a liar loses its stakes, so it runs only on a devnet, and this genesis is not one")
	case !slices.Contains(Lies(), c.Lie):
		return fmt.Errorf("unknown lie %q; choose from %v", c.Lie, Lies())
	case !slices.Contains(cast.Arrivals(), c.Arrival):
		return fmt.Errorf("unknown arrival %q; choose from %v", c.Arrival, cast.Arrivals())
	case c.Count < 1 || c.Count > MaxCount || c.Richer < 0 || c.Richer > c.Count:
		return fmt.Errorf("%d liars, %d of them richer; want 1 to %d, and no more richer ones than that", c.Count, c.Richer, MaxCount)
	case c.Batches < 1 || c.Batches > open:
		return fmt.Errorf("%d batches; want 1 to %d", c.Batches, open)
	case c.Spread && (c.Chained || forgers[c.Lie] != nil):
		return errors.New("liars that are spread over batches cannot chain their roots, as a lie about money does")
	}
	for _, style := range c.Styles {
		if !slices.Contains(cast.Styles(), style) {
			return fmt.Errorf("unknown style %q; choose from %v", style, cast.Styles())
		}
	}
	return nil
}
