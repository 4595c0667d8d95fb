package payrun

import (
	"context"
	"fmt"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/genesis"
)

// propose hands over the transfers of all the rows that are due. The journal notes the run, so that the next one on this file goes on with it.
//
// A row whose reference another payee shares cannot wait to see who gets it plain. It goes [qualified] at once,
// and its aliases stop it if another machine has paid it plain meanwhile.
func (r *Run) propose(due []*Row) error {
	var ops []client.Op
	for _, row := range due {
		if row.onChain == "" {
			row.onChain = qualified(row.reference, row.Account)
		}
	}
	for _, p := range r.divide(due) {
		ops = append(ops, p.ops...)
	}
	return r.Propose(ops)
}

// checkAllowance refuses what a paying key has too little left for today. Need is by asset, with the fees.
func (r *Run) checkAllowance(ctx context.Context, need []uint64, fees uint64) error {
	key, err := r.Client.Key(ctx, r.Signer.Key)
	a := key.GetAllowance()
	for i := 0; i < len(need) && a != nil; i++ {
		var left uint64
		if uint32(i) == a.Asset {
			left = a.Amount - a.Spent
		} else if i == genesis.BondAsset {
			left = min(fees, a.Fees-a.FeesSpent)
		}
		if asset := uint16(i); need[i] > left {
			return refused(fmt.Errorf("the unpaid rows come to %s with any fees, and this key may pay %s more today; see `quayside key list`",
				r.File.assets.Format(asset, need[i]), r.File.assets.Format(asset, left)))
		}
	}
	return err
}
