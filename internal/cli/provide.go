package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/node/provider"
	"github.com/tidewell/quayside/internal/node/saleboard"
	"github.com/tidewell/quayside/internal/user/amount"
	"github.com/tidewell/quayside/internal/user/devkeys"
)

type provideCmd struct {
	networkFlag
	Key      string   `required:"" type:"path" help:"A key with funds on the ledger. Use it for nothing else."`
	Verifier string   `required:"" placeholder:"ADDRESS" help:"Your own verifier, such as 127.0.0.1:7400. Money is paid on its word."`
	Limit    []string `required:"" sep:"none" placeholder:"AMOUNT" help:"The most to have advanced at any time, such as '250,000 USD'. Give one for each asset to buy."`
	Largest  []string `sep:"none" placeholder:"AMOUNT" help:"The most to pay for one withdrawal of an asset. By default, its limit."`
	Fee      string   `default:"0.2%" help:"The share of each withdrawal to keep."`
	FlatFee  []string `sep:"none" placeholder:"AMOUNT" help:"What to keep besides, of each withdrawal of an asset. By default, two ledger fees and any tip for the first asset, and 0 for others."`
	tipFlag
	Listen string `default:"127.0.0.1:7500" help:"Where to serve /readyz and /metrics. Clients do not use it."`
	supervisedFlag
}

func (provideCmd) Help() string {
	return "It runs until Ctrl-C, and keeps no files. See docs/users/providing.md.\n\n" +
		"Example:\n\n  quayside provide --key provider.key --verifier 127.0.0.1:7400 --limit '250,000 USD'"
}

func (p provideCmd) Run(ctx context.Context, out *Output) error {
	out.neverWait()
	n, err := p.load()
	if err != nil {
		return err
	}
	c, err := client.New(n)
	if err != nil {
		return err
	}
	defer c.Close()
	policy, err := p.policy(c)
	if err := cmp.Or(err, p.offer(c)); err != nil {
		return err
	}
	key, err := client.ReadKey(p.Key)
	if err != nil {
		return err
	}
	if err := devkeys.Check(n.Genesis, client.AddressOf(key)); err != nil {
		return err
	}
	out.Progress("Buying withdrawals with the funds of %s, for a fee of %s.", client.AddressOf(key).Checksummed(), p.Fee)
	ctx, stop := p.supervise(ctx)
	defer stop()
	return provider.Run(ctx, provider.Config{
		Policy: policy, Genesis: n.Genesis, Key: key, Verifier: p.Verifier, Boards: n.Verifiers, Ledger: n.Ledger, Listen: p.Listen, Tip: c.Tip,
	}, out.Log())
}

func (p provideCmd) policy(c *client.Client) (provider.Policy, error) {
	rate, rateErr := amount.ParseRate(p.Fee)
	limit, limitErr := amountsByAsset(c, p.Limit)
	largest, largestErr := amountsByAsset(c, p.Largest)
	flat, flatErr := amountsByAsset(c, p.FlatFee)
	if len(limit) > saleboard.MaxAssets {
		limitErr = fmt.Errorf("one provider buys at most %d assets", saleboard.MaxAssets)
	}
	if slices.Contains(slices.Collect(maps.Values(largest)), 0) {
		largestErr = errors.New("the amount is 0")
	}
	limited := func(amounts map[uint16]uint64) error {
		for asset, units := range amounts {
			if _, ok := limit[asset]; !ok {
				return fmt.Errorf("%s is of an asset that has no --limit, and so is not bought", c.FormatAmount(asset, units))
			}
		}
		return nil
	}
	return provider.Policy{Rate: uint32(rate), Limit: limit, Largest: largest, FlatFee: flat}, cmp.Or(
		badFlag("--fee", rateErr), badFlag("--limit", limitErr),
		badFlag("--largest", cmp.Or(largestErr, limited(largest))), badFlag("--flat-fee", cmp.Or(flatErr, limited(flat))))
}

func amountsByAsset(c *client.Client, texts []string) (map[uint16]uint64, error) {
	amounts := map[uint16]uint64{}
	for _, text := range texts {
		asset, units, err := c.ParseAmount(text)
		if err != nil {
			return nil, err
		}
		if first, twice := amounts[asset]; twice {
			return nil, fmt.Errorf("%s and %s are of one asset", c.FormatAmount(asset, first), c.FormatAmount(asset, units))
		}
		amounts[asset] = units
	}
	return amounts, nil
}
