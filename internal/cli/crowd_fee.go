package cli

import (
	"context"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/genesis"
)

// tellCrowdFee says so if a transfer would give its payee a first balance of a listed asset. No read says whether the exchange is crowded.
func tellCrowdFee(ctx context.Context, out *Output, c *client.Client, to uint64, asset uint16) error {
	if int(asset) < len(c.Genesis().Assets) {
		return nil
	}
	// If the payee cannot be read, it may have none. The transfer's outcome says whether it exists.
	payee, _ := c.Account(ctx, to)
	if slices.ContainsFunc(payee.GetBalances(), func(b *api.Balance) bool { return b.Asset == uint32(asset) && b.Available+b.Held > 0 }) {
		return nil
	}
	fees, err := c.Fees(ctx)
	if err == nil && fees.Crowd > 0 {
		out.Progress("A payee's first balance of this asset costs you %s more if the exchange is crowded.", c.FormatAmount(genesis.BondAsset, fees.Crowd))
	}
	return err
}
