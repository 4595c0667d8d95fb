package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/user/amount"
	"github.com/tidewell/quayside/internal/user/network"
)

type liarCmd struct {
	Lie liar.Lie `arg:"" optional:"" default:"invented-withdrawal" help:"What to get wrong."`
	networkFlag
	Key string `type:"path" help:"The key whose ledger balance is staked, and lost. By default, the devnet's faucet."`

	Count   int          `default:"1" help:"Liars, each with a stake."`
	Richer  int          `help:"How many of them stake a second bond on their root."`
	Style   []cast.Style `help:"How they play, dealt out in turn. By default, prompt."`
	Arrival cast.Arrival `default:"first" help:"When they come."`
	Batch   uint64       `placeholder:"N" help:"The first batch to lie about. By default, the first fresh one that the lie fits."`
	Batches int          `default:"1" help:"Batches in a row to assert roots for."`
	Chained bool         `help:"Build each false root on the one before. Lies about money always do."`
	Spread  bool         `help:"Give each liar just one of the batches."`
	Seed    *uint64      `help:"Seed of the lies. Without it, one is drawn."`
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
		Genesis: n.Genesis, Ledgers: n.Ledger, Key: key, Lie: c.Lie, Chained: c.Chained, Richer: c.Richer, Seed: seed, Log: out.Log(),
		Count: c.Count, Styles: c.Style, Arrival: c.Arrival, Batch: c.Batch, Batches: c.Batches, Spread: c.Spread,
	})
	if err != nil {
		return err
	}
	switch {
	case r.Final+r.PayoutsPaid+r.IllegalTaken > 0:
		err = errors.New("the liars got away with it: was an honest verifier with a bond running?")
	case r.Stakes == 0:
		err = errors.New("no stake was locked, so nothing was tested: the batch's window had closed, or the key had less than a bond left")
	}
	return errors.Join(out.Result(r, "%s admitted, %d removed and %d final, after %s; the liars lost %s",
		amount.Counted(r.Admitted, "false root"), r.Removed, r.Final, amount.Counted(r.Moves, "move"),
		amount.Of(n.Genesis.Assets).Format(genesis.BondAsset, r.Lost)), err)
}
