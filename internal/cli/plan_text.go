package cli

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/user/amount"
)

// planText is some steps of a plan in words. It leaves out nothing that could move money or give a right.
type planText struct {
	lines  []string          // one for each operation
	sums   map[uint16]uint64 // that it takes from the available balance, by asset
	totals []string          // of each way in which it moves money. All but payments end in a word that names theirs
	moves  []string          // the same, after verbs
	powers []string          // the sorts of operation that do more than pay or take a right away, each once
}

// powers are what a summary must name, since one line is easily hidden among thousands.
var powers = map[frame.OpKind]string{
	frame.Withdraw: "withdraw", frame.AddKey: "add a key", frame.AddPayingKey: "add a paying key", frame.Grant: "let a key trade",
	frame.Guard: "set the owners", frame.Unguard: "end the guard",
}

// ways are those in which a plan moves money, in the order of its totals.
var ways = [...]struct {
	kinds        []frame.OpKind
	verb, ending string
}{
	{[]frame.OpKind{frame.Transfer, frame.Withdraw}, "pay", ""},
	{[]frame.OpKind{frame.Earmark}, "earmark", " earmarked"},
	{[]frame.OpKind{frame.ReleaseEarmark}, "release to payees", " released"},
	{[]frame.OpKind{frame.ReturnEarmark}, "return to payers", " returned"},
}

// total takes operations that have the amounts and assets which they move.
func (t *planText) total(c *client.Client, ops []client.Op) error {
	all := map[uint16]uint64{}
	for _, way := range ways {
		sums := map[uint16]uint64{}
		for _, op := range ops {
			if !slices.Contains(way.kinds, op.Kind) {
				continue
			} else if all[op.Asset] > math.MaxUint64-op.Amount {
				return usage(fmt.Errorf("the plan pays more of asset %d than can exist", op.Asset))
			}
			all[op.Asset] += op.Amount
			if sums[op.Asset] += op.Amount; !settlesEarmark(op) {
				t.sums[op.Asset] += op.Amount
			}
		}
		var amounts []string
		for _, asset := range slices.Sorted(maps.Keys(sums)) {
			amounts = append(amounts, c.FormatAmount(asset, sums[asset]))
			t.totals = append(t.totals, c.FormatAmount(asset, sums[asset])+way.ending)
		}
		if len(amounts) > 0 {
			t.moves = append(t.moves, way.verb+" "+strings.Join(amounts, " and "))
		}
	}
	return nil
}

func settlesEarmark(op client.Op) bool {
	return op.Kind == frame.ReleaseEarmark || op.Kind == frame.ReturnEarmark
}

func (t planText) summary() string {
	if len(t.lines) == 1 {
		return "one operation: " + t.lines[0]
	}
	text, joint := amount.Count(len(t.lines))+" operations", ", which "
	if len(t.totals) > 0 {
		text, joint = fmt.Sprintf("%s, which %s in all", text, strings.Join(t.moves, ", and ")), ". Some of them "
	}
	if len(t.powers) > 0 {
		text += joint + strings.Join(t.powers, " and ")
	}
	return text
}

// describePlan fails for an operation that it cannot show whole.
func describePlan(ctx context.Context, c *client.Client, plan *client.Plan, from int) (t planText, _ error) {
	listed, err := c.Catalog(ctx)
	if err != nil {
		return t, err
	}
	account, err := c.AccountWithAllKeys(ctx, plan.Account)
	if err != nil {
		return t, err
	}
	w := planWords{c, plan, account.Keys}
	t.sums = map[uint16]uint64{}
	var moving []client.Op
	for _, step := range plan.Steps[from:] {
		for _, op := range step {
			line := ""
			if settlesEarmark(op) {
				if line, op, err = w.describeSettling(ctx, op); err != nil {
					return t, err
				}
			} else if int(op.Asset) < len(listed.Assets) && (int(op.Market) < len(listed.Markets) || op.Kind == frame.CancelAll) {
				line = w.describe(op)
			}
			moving = append(moving, op)
			if power := powers[op.Kind]; power != "" && !slices.Contains(t.powers, power) {
				t.powers = append(t.powers, power)
			}
			if t.lines = append(t.lines, line); line == "" {
				return t, usage(fmt.Errorf("operation %d of the plan, a %s, is of a kind that no command proposes, or names what does not exist", len(t.lines), op.Kind))
			}
		}
	}
	err = t.total(c, moving)
	return t, err
}

type planWords struct {
	*client.Client
	plan *client.Plan
	keys []*api.Key
}

// describe returns "" for an operation that it does not know.
func (w planWords) describe(op client.Op) string {
	address, fee := client.Address(op.PublicKey).Checksummed(), ""
	if op.MaxFee > 0 {
		fee = ", for a fee of up to " + w.FormatAmount(genesis.BondAsset, op.MaxFee)
	}
	switch {
	case op.Kind == frame.Transfer && op.HasReference():
		return fmt.Sprintf("pay %s to account %s, as %q%s", w.FormatAmount(op.Asset, op.Amount), client.FormatAccount(op.Account), op.Reference, fee)
	case op.Kind == frame.Transfer:
		return fmt.Sprintf("pay %s to account %s", w.FormatAmount(op.Asset, op.Amount), client.FormatAccount(op.Account))
	case op.Kind == frame.Earmark:
		decides := "with no arbiter"
		if arbiter, has := op.Arbiter(); has {
			decides = describeArbiter(&arbiter) + ", who can release it alone"
		}
		return fmt.Sprintf("earmark %s for account %s, as %q, until block %d, %s%s", w.FormatAmount(op.Asset, op.Amount), client.FormatAccount(op.Account), op.Reference, op.LastBlock, decides, fee)
	case op.Kind == frame.Withdraw:
		return fmt.Sprintf("withdraw %s to %s, whose key can then spend it alone", w.FormatAmount(op.Asset, op.Amount), address)
	case op.Kind == frame.AddPayingKey:
		return fmt.Sprintf("let key %s pay anybody %s%s", address, describeAllowance(w.Client, op.Asset, op.Amount, op.Lots), fee)
	case op.Kind == frame.AddKey:
		return fmt.Sprintf("give key %s %s%s", address, rights(&api.Key{TradeOnly: op.TradeOnly, Limited: op.TradeOnly && !op.NoLimit}), fee)
	case op.Kind == frame.CancelAll && op.Market == client.AllMarkets:
		return "cancel all orders"
	case op.Kind == frame.Unguard:
		return "end the guard, so that each owner can spend everything alone"
	case op.Kind == frame.Guard && w.key(*w.plan.Approver) != "":
		return fmt.Sprintf("let any two of %s, %s and key %s spend everything, revoke all other keys, and end all orders%s",
			w.key(w.plan.Sender), w.key(*w.plan.Approver), address, fee)
	case w.key(op.Key) == "":
	case op.Kind == frame.RevokeKey:
		return "revoke " + w.key(op.Key)
	case op.Kind == frame.RevokeGrants:
		return "end the limits and orders of " + w.key(op.Key)
	case op.Kind == frame.Grant:
		m, _ := w.MarketInfo(op.Market)
		return fmt.Sprintf("let %s lose %s in %s against a price of %s, with a position of up to %s, and pay %s in crowd fees; "+
			"on that position it can also lose all that the price is wrong by", w.key(op.Key),
			w.FormatAmount(m.Quote, op.Amount), m.Name, w.FormatPrice(op.Market, op.Price), w.FormatLots(op.Market, op.Lots), w.FormatAmount(genesis.BondAsset, op.MaxFee))
	}
	return ""
}

// describeSettling reads the earmark that a release or a return names, and gives the operation the money that it moves.
// It returns "" for one that does not exist yet, since that could be for anybody.
func (w planWords) describeSettling(ctx context.Context, op client.Op) (string, client.Op, error) {
	found, err := w.Earmark(ctx, op.Account, op.Reference.String())
	if client.IsNotFound(err) {
		return "", op, nil
	} else if err != nil {
		return "", op, err
	}
	verb := "release"
	if op.Asset = uint16(found.GetEarmark().GetAsset()); op.Kind == frame.ReturnEarmark {
		if verb, op.Amount = "return", op.Lots; found.Earmark.GetStatus() == "run_out" { // which takes any remainder
			op.Amount = found.Earmark.Remaining
		}
	}
	return fmt.Sprintf("%s %s of the earmark %s, if %s of it remains", verb, w.FormatAmount(op.Asset, op.Amount), nameEarmark(found.Earmark), w.FormatAmount(op.Asset, op.Lots)), op, nil
}

// key returns "" for a number that the account does not have yet, since that could go to any key.
func (w planWords) key(index uint64) string {
	if at := slices.IndexFunc(w.keys, func(key *api.Key) bool { return key.Index == index }); at >= 0 {
		return "key " + checksummed(w.keys[at].PublicKey)
	}
	return ""
}

func describeAllowance(c *client.Client, asset uint16, daily, fees uint64) string {
	if asset == genesis.BondAsset {
		return fmt.Sprintf("up to %s a day, fees included", c.FormatAmount(asset, daily))
	}
	return fmt.Sprintf("up to %s a day, with up to %s in fees", c.FormatAmount(asset, daily), c.FormatAmount(genesis.BondAsset, fees))
}
