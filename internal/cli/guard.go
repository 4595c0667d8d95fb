package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
)

var errAlwaysAPlan = usage(errors.New("this takes two keys; add --propose FILE"))

type guardCmd struct {
	keyFlags
	proposeFlag
	keyFeeFlag
	Approver string `required:"" help:"The second owner, as from 'quayside key show'. It must have full rights already, and approves the plan."`
	Third    string `required:"" help:"The third owner. It is added if the account lacks it."`
}

func (guardCmd) Help() string {
	return "Your key and those two become the owners. Every other key is revoked, and every order ends. To replace an owner, guard again without it. " +
		"If two owners are lost, so is the money. It needs edition 4 of the rules.\n\n" +
		"Example:\n\n  quayside guard --key ann.key --approver $(quayside key show bob.key) --third $(quayside key show cy.key) --propose guard.plan"
}

func (g guardCmd) Run(ctx context.Context, out *Output) error {
	if g.Propose == "" {
		return errAlwaysAPlan
	}
	return g.with(ctx, func(ctx context.Context, c *client.Client) error {
		approver, err := parseAddress(g.Approver)
		if err != nil {
			return err
		}
		third, err := recipient(ctx, c, g.Third, g.Key)
		if err != nil {
			return err
		}
		ops := make([]client.Op, 1)
		g.approver = new(uint64)
		return g.proposeIf(ctx, out, c, g.keyFlags, func(key *heldKey) (err error) {
			if own := client.AddressOf(key.private); own == approver || own == third || approver == third {
				return usage(errors.New("the three owners must be different keys: your own, --approver and --third"))
			}
			ops[0], err = g.find(ctx, out, c, key.entry.Account, approver, third)
			return err
		}, ops...)
	})
}

// find looks up the other owners. It sets the plan's approver, and returns its operation.
func (g guardCmd) find(ctx context.Context, out *Output, c *client.Client, account uint64, approver, third client.Address) (none client.Op, _ error) {
	if err := catchUp(ctx, c, whereKeyWorks(approver)); err != nil {
		return none, err
	}
	full := func(key *api.Key) bool { return client.Signs(&account)(key) && !key.TradeOnly && !key.Paying }
	second, err := c.FindKey(ctx, approver, full)
	if err != nil {
		return none, err
	} else if second == nil {
		return none, usage(fmt.Errorf("the approver, %s, does not have full rights in account %s. If the account is guarded, name one of its owners. "+
			"If not, first run `quayside key add --full-rights %s`", approver.Short(), client.FormatAccount(account), approver.Checksummed()))
	}
	*g.approver = second.Index
	entry, err := c.FindKey(ctx, third, full)
	if err != nil || entry != nil {
		return client.Guard(third, entry.GetIndex(), 0), err
	}
	maxFee, err := g.agreeFee(ctx, out, c)
	return client.Guard(third, 0, maxFee), err
}

type unguardCmd struct {
	keyFlags
	proposeFlag
}

func (unguardCmd) Help() string {
	return "Each of the three owners can then spend everything alone.\n\nExample:\n\n  quayside unguard --key ann.key --propose unguard.plan"
}

func (u unguardCmd) Run(ctx context.Context, out *Output) error {
	if u.Propose == "" {
		return errAlwaysAPlan
	}
	return u.with(ctx, func(ctx context.Context, c *client.Client) error {
		if err := catchUp(ctx, c, "whether the account is guarded"); err != nil {
			return err
		}
		return u.proposeIf(ctx, out, c, u.keyFlags, func(key *heldKey) error {
			if !key.entry.Owner {
				return usage(fmt.Errorf("account %s is not guarded, or this key is not one of its owners", client.FormatAccount(key.entry.Account)))
			}
			return nil
		}, client.Unguard())
	})
}
