package leave

import (
	"context"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
)

// returnsAtOnce take a quarter of a transaction's work.
const returnsAtOnce = 64

// emptyingAround is [emptying] for an account with earmarks. It returns those that have run out, and leaves the others' money.
func emptyingAround(earmarks []*api.Earmark, balances []*api.Balance, to client.Address, fee uint64, waived waiver) plan {
	var returns []client.Op
	bound := map[uint32]uint64{}
	for _, e := range earmarks {
		if e.Status == "run_out" {
			returns = append(returns, client.ReturnEarmark(e))
		} else {
			bound[e.Asset] += e.Remaining
		}
	}
	var free []*api.Balance
	for _, b := range balances {
		free = append(free, &api.Balance{Asset: b.Asset, Available: b.Available, Held: b.Held - min(b.Held, bound[b.Asset])})
	}
	p := emptying(free, to, fee, waived)
	if len(p.ops) == 0 {
		return p
	} else if len(returns) > returnsAtOnce {
		return plan{ops: returns[:returnsAtOnce], partial: true}
	}
	p.ops = slices.Concat(returns, p.ops)
	return p
}

// earmarksTold are as many as are named one by one.
const earmarksTold = 10

// tellEarmarks says why money stays in the account.
func (r *run) tellEarmarks(ctx context.Context, account *api.GetAccountResponse) error {
	held, err := r.client.HeldEarmarks(ctx, account)
	var last uint64
	for i, e := range held {
		if last = max(last, e.LastBlock); i < earmarksTold {
			r.Tell("%s is earmarked for account %s as %q, until block %d.",
				r.client.FormatAmount(uint16(e.Asset), e.Remaining), client.FormatAccount(e.Payee), e.Reference, e.LastBlock)
		}
	}
	if r.result.Earmarks = len(held); len(held) > 0 {
		r.Tell("Earmarked money cannot leave. The last of these earmarks, %d in all, runs out in about %s; give the command again then.",
			len(held), r.blocks(last-min(last, account.Position.GetHeight())))
	}
	return err
}
