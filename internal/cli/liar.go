package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/tidewell/quayside/internal/devnet"
	"github.com/tidewell/quayside/internal/keyfile"
	"github.com/tidewell/quayside/internal/liar"
	"github.com/tidewell/quayside/internal/liar/cast"
	"github.com/tidewell/quayside/internal/network"
)

type liarCmd struct {
	Lie liar.Lie `arg:"" optional:"" default:"invented-withdrawal" help:"What to get wrong."`
	networkFlag
	Key string `type:"path" help:"The key whose ledger balance is staked, and lost. By default, the devnet's faucet."`

	Count     int          `default:"1" help:"Liars, each with a stake."`
	Stake     uint64       `help:"Each one's stake, in the bond asset's smallest unit. By default, the minimum bond."`
	Richer    int          `help:"How many of them lock --rich-stake instead."`
	RichStake uint64       `help:"The stake of those."`
	Style     []cast.Style `help:"How they play, dealt out in turn. By default, prompt."`
	Arrival   cast.Arrival `default:"first" help:"When they come."`
	Batch     uint64       `help:"The first batch to lie about. By default, the first fresh one that the lie fits."`
	Batches   int          `default:"1" help:"Batches in a row to back."`
	Chained   bool         `help:"Build each false root on the one before. Lies about money always do."`
	Spread    bool         `help:"Give each liar just one of the batches."`
	Seed      *uint64      `help:"Seed of the lies. Without it, one is drawn."`
}

func (liarCmd) Help() string {
	list := func(names any) string { return strings.ReplaceAll(strings.Trim(fmt.Sprint(names), "[]"), " ", ", ") }
	return fmt.Sprintf("It runs until its roots are decided, and fails if any became final. On an idle devnet it makes a deposit, to have a batch.\n\n"+
		"Lies: %s.\n\nStyles: %s.\n\nArrivals: %s.\n\nExamples:\n\n  quayside liar invented-withdrawal\n"+
		"  quayside liar mixed --count 200 --style prompt,jam,slow --arrival challenge",
		list(liar.Lies()), list(cast.Styles()), list(cast.Arrivals()))
}

func (c *liarCmd) Run(ctx context.Context, out *Output) error {
	n, err := c.load()
	if err != nil {
		return err
	}
	key, err := keyfile.Read(cmp.Or(c.Key, filepath.Join(strings.TrimSuffix(c.Network, network.FileName), devnet.FaucetFile)))
	if err != nil {
		return err
	}
	seed := seedOrDraw(c.Seed)
	out.Progress("Seed %d. Replaying the chain, and waiting for a batch to lie about.", seed)
	r, err := liar.Run(ctx, liar.Config{
		Genesis: n.Genesis, Ledgers: n.Ledger, Key: key, Lie: c.Lie, Chained: c.Chained, Seed: seed, Log: out.Log(),
		Attack: cast.Attack{
			Count: c.Count, Stake: c.Stake, Richer: c.Richer, RichStake: c.RichStake,
			Styles: c.Style, Arrival: c.Arrival, Batch: c.Batch, Batches: c.Batches, Spread: c.Spread,
		},
	})
	if err != nil {
		return err
	}
	if r.Final+r.PayoutsPaid+r.IllegalTaken > 0 {
		err = errors.New("the liars got away with it: was an honest, covered verifier running?")
	}
	return errors.Join(out.Result(r, "%d false roots admitted, %d removed and %d final, after %d moves; the liars lost %d",
		r.Admitted, r.Removed, r.Final, r.Moves, r.Lost), err)
}
