package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/user/payrun"
)

// grantsAtOnce leave half of a transaction's work for the orders that they end.
const grantsAtOnce = 64

// limiting makes some limits all that a trading key may lose of their asset.
type limiting struct {
	c      *client.Client
	public client.Address
	entry  *api.Key
	limits []client.Limit

	done    client.Cancelled
	limited bool                            // when it was last read
	refused map[uint16]*client.OutcomeError // by the market of the grant
}

// setLimits succeeds only once no other change of the key is on its way, and a read shows the limits.
// It never sends them twice, since what has replaced them may be the owner's later word.
func (f signerFlags) setLimits(ctx context.Context, out *Output, c *client.Client, public client.Address, entry *api.Key, limits []client.Limit) (client.Cancelled, error) {
	l := limiting{c: c, public: public, entry: entry, limits: limits, refused: map[uint16]*client.OutcomeError{}}
	changesKey := func(op client.Op) bool { return addsKey(public)(op) || op.Kind == frame.Grant && op.Key == entry.Index }
	outlast := outlastRights(ctx, out, c, f.Force)
	ops, _, err := l.plan(ctx)
	if err == nil && (!f.Force || !slices.Contains(ops, client.RevokeGrants(entry.Index))) { // which would follow any earlier change through the inbox
		_ = payrun.AwaitPending(ctx, c, entry.Account, changesKey) // the wait below reports what is still held
		ops, _, err = l.plan(ctx)
	}
	if err == nil {
		err = l.send(ctx, ops, func(some ...client.Op) (*api.Transaction, error) { return f.do(ctx, out, c, some...) })
	}
	if err == nil {
		err = l.confirm(ctx, changesKey, outlast)
	}
	if _, failed := errors.AsType[*client.OutcomeError](err); err != nil && !failed && l.done.Transaction != nil {
		err = fmt.Errorf("%w: key %s may have other limits than these: %s; see `quayside key list`", client.ErrUnknown, public.Short(), err.Error())
	}
	if err == nil {
		err = l.shortfall()
	}
	return l.done, err
}

// proposeLimits is [signerFlags.setLimits] for a plan.
func (f proposeFlag) proposeLimits(ctx context.Context, out *Output, c *client.Client, by keyFlags, public client.Address, entry *api.Key, limits []client.Limit) error {
	ops, _, err := (&limiting{c: c, public: public, entry: entry, limits: limits}).plan(ctx)
	if err != nil {
		return err
	}
	return f.propose(ctx, out, c, by, ops...)
}

func (l *limiting) confirm(ctx context.Context, changesKey func(client.Op) bool, outlast outlasting) error {
	if err := payrun.AwaitPending(ctx, l.c, l.entry.Account, changesKey); err != nil {
		return err
	}
	undone, err := outlast(func() (bool, error) {
		_, reached, err := l.plan(ctx)
		return !reached, err
	})
	if err == nil && undone {
		return errors.New("another change has followed them")
	}
	return err
}

// plan returns what ends the key's other grants in the asset, revokes any second entry, which would have limits of its own,
// and sets the limits. It also reports whether the key is within them already.
func (l *limiting) plan(ctx context.Context) (ops []client.Op, reached bool, _ error) {
	index := l.entry.Index
	rules, rulesErr := l.c.Rules(ctx)
	entries, entriesErr := workingEntries(ctx, l.c, l.public, l.entry.Account)
	current, err := l.c.Key(ctx, index)
	if err := cmp.Or(rulesErr, entriesErr, err); err != nil {
		return nil, false, err
	}
	first, _ := l.c.MarketInfo(l.limits[0].Market)
	l.limited = current.Key.Limited
	differs, otherAssets := false, false
	for _, g := range current.Grants {
		market := uint16(g.Market)
		at := slices.IndexFunc(l.limits, func(limit client.Limit) bool { return limit.Market == market })
		switch m, known := l.c.MarketInfo(market); {
		case !known:
			return nil, false, fmt.Errorf("%w: the key has a grant in market %d, and the ledger does not say what that trades", client.ErrNotTaken, market)
		case m.Quote != first.Quote:
			otherAssets = true
		case l.refused[market] != nil:
		case at >= 0:
			differs = differs || !isGrantOf(g, l.limits[at])
		case l.done.Transaction == nil || !isGrantOf(g, client.Limit{Price: g.Price}):
			ops = append(ops, client.Grant(index, client.Limit{Market: market, Price: g.Price}))
		}
	}
	reached = !differs && len(ops) == 0
	if rules.EndStates && !otherAssets {
		ops = []client.Op{client.RevokeGrants(index)}
	}
	for _, entry := range entries {
		if entry.Index != index {
			ops, reached = slices.Insert(ops, 0, client.RevokeKey(entry.Index)), false
		}
	}
	for _, limit := range l.limits {
		ops = append(ops, client.Grant(index, limit))
	}
	return ops, reached, nil
}

// isGrantOf reports whether a limit could have left a grant as it is.
func isGrantOf(g *api.Grant, l client.Limit) bool {
	return g.Price == l.Price && g.MaxLoss == l.MaxLoss && g.MayBuy+g.MaySell <= 2*l.MaxLots && g.FeesLeft <= l.MaxFees
}

// send goes on past a grant that only its own market refuses.
func (l *limiting) send(ctx context.Context, ops []client.Op, do func(...client.Op) (*api.Transaction, error)) error {
	for len(ops) > 0 {
		some := ops[:min(len(ops), grantsAtOnce)]
		tx, err := do(some...)
		if _, posted := errors.AsType[*client.OutcomeError](err); err != nil && !posted {
			return err
		}
		var again, sweeps []client.Op
		for i, op := range tx.Operations {
			l.done.Events = append(l.done.Events, op.OrderEvents...)
			switch {
			case op.Outcome == "ok":
			case op.Outcome == "more":
				sweeps = append(sweeps, client.Sweep(some[i].Key))
			case op.Outcome == "out_of_work":
				again = append(again, some[i])
			case op.Kind == "grant" && slices.Contains([]string{"market_closed", "state_full", "insufficient_fee"}, op.Outcome):
				l.refused[some[i].Market] = &client.OutcomeError{Operation: i, Kind: op.Kind, Outcome: op.Outcome}
			default:
				return failure(ctx, l.c, &api.Transaction{Id: tx.Id, Operations: tx.Operations[i:]})
			}
		}
		l.done.Transaction, ops = tx, slices.Concat(again, ops[len(some):], sweeps)
	}
	return nil
}

// shortfall names the limits that were refused.
func (l *limiting) shortfall() error {
	var first *client.OutcomeError
	var markets []string
	for _, limit := range l.limits {
		if failed := l.refused[limit.Market]; failed != nil {
			m, _ := l.c.MarketInfo(limit.Market)
			first, markets = cmp.Or(first, failed), append(markets, m.Name)
		}
	}
	if first == nil {
		return nil
	}
	return l.explain(first, markets)
}

func (l *limiting) explain(first error, markets []string) error {
	if !l.limited {
		return fmt.Errorf("%w, so key %s still trades with no limit. Name another market too, or end it with `quayside key revoke`", first, l.public.Short())
	}
	return fmt.Errorf("%w, so key %s cannot trade in %s. All else has taken effect: its earlier limits have ended, and any others that you gave count anew",
		first, l.public.Short(), strings.Join(markets, ", "))
}
