package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/ops/leave"
	"github.com/tidewell/quayside/internal/user/amount"
	"github.com/tidewell/quayside/internal/user/payrun"
)

// planFlags are for the commands that take up a plan.
type planFlags struct {
	watchFlags
	Dir string `type:"path" help:"If the operator is gone: replay the chain in this folder, as 'leave' does, and use --force."`
}

// withPlan runs use once reads include all that the account's keys have on their way. It gives the flags the plan's account.
func (f *planFlags) withPlan(ctx context.Context, out *Output, path string, use func(context.Context, *client.Client, *client.Plan, client.Progress) error) error {
	plan, err := readPlan(path)
	if err != nil {
		return planError(err)
	} else if f.Account != nil && *f.Account != plan.Account {
		return usage(fmt.Errorf("the plan is for account %s, and not %s", client.FormatAccount(plan.Account), client.FormatAccount(*f.Account)))
	}
	f.Account = &plan.Account
	return f.withChain(ctx, out, func(ctx context.Context, c *client.Client) error {
		if err := catchUp(ctx, c, "how far the plan has come"); err != nil {
			return err
		} else if _, err := c.Progress(ctx, plan); err != nil {
			return planError(err)
		}
		if err := payrun.AwaitPending(ctx, c, plan.Account, isOfPlan); err != nil && !errors.Is(err, payrun.ErrHeld) { // no step can run twice
			return err
		}
		at, err := c.Progress(ctx, plan)
		if err == nil {
			err = use(ctx, c, plan, at)
		}
		return planError(err)
	})
}

// withChain is with, but follows --dir.
func (f *planFlags) withChain(unhurried context.Context, out *Output, use func(context.Context, *client.Client) error) error {
	f.Force = f.Force || f.Dir != ""
	return f.with(unhurried, func(ctx context.Context, c *client.Client) error {
		if f.Dir == "" {
			return use(ctx, c)
		}
		n, err := f.load()
		if err != nil {
			return err
		}
		return leave.WithVerifier(unhurried, leave.Config{Network: n, Dir: f.Dir, Patience: f.Timeout, Log: slog.New(slog.DiscardHandler), Tell: out.Progress}, use)
	})
}

func isOfPlan(op client.Op) bool { return op.Kind == frame.Approve || op.Kind == frame.UseApproval }

type approveCmd struct {
	planFlags
	Plan   string `arg:"" optional:"" help:"A file that a command has written with --propose. With --revoke you may leave it out."`
	Code   string `xor:"answer" help:"Sign, if this is still the plan that was shown with that code."`
	Revoke bool   `xor:"answer" help:"Take back your approval of the steps that have not run."`
}

func (approveCmd) Help() string {
	return "Without --code it lists every operation, and signs nothing. A key has one approval at a time. It needs edition 4 of the rules.\n\n" +
		"Example:\n\n  quayside approve --key bob.key march.plan"
}

func (a approveCmd) Run(ctx context.Context, out *Output) error {
	if a.Plan == "" && !a.Revoke {
		return usage(errors.New("name the plan's file"))
	} else if a.Plan == "" {
		return a.withChain(ctx, out, func(ctx context.Context, c *client.Client) error { return a.revokeAny(ctx, out, c) })
	}
	return a.withPlan(ctx, out, a.Plan, func(ctx context.Context, c *client.Client, plan *client.Plan, at client.Progress) error {
		if a.Code != "" && a.Code != plan.Code() {
			return usage(fmt.Errorf("nothing was signed: that is not the code of %s, so it may have changed. Read it again, without --code", a.Plan))
		} else if at.Done == len(plan.Steps) {
			return out.Result(map[string]any{"steps": at.Done, "steps_done": at.Done}, "All of the plan has run already. Nothing was signed.")
		}
		key, err := a.hold(ctx, out, c)
		if err != nil {
			return err
		}
		key.release()
		if err := plan.CheckApprover(key.entry); err != nil {
			return err
		} else if a.Revoke {
			return a.revoke(ctx, out, c, plan, key.entry.Index)
		}
		text, err := describePlan(ctx, c, plan, at.Done)
		if err != nil {
			return err
		}
		own, err := c.Key(ctx, key.entry.Index)
		if err != nil {
			return err
		} else if own.Approval != nil && own.Approval.StepHash != client.Address(plan.Approval(at.Done).PublicKey).String() {
			out.Progress("This takes the place of your approval of another plan, which has not all run. You can approve the rest of that one again.")
		}
		if a.Code == "" {
			return a.show(out, c, plan, at, text)
		}
		tx, err := a.do(ctx, out, c, plan.Approval(at.Done))
		if err != nil {
			return err
		}
		return out.Result(tx, "In block %d you have approved %s.\nKey %s can now run `quayside submit %s`.", tx.Height, text.summary(), plan.PublicKey.Short(), a.Plan)
	})
}

func (a approveCmd) show(out *Output, c *client.Client, plan *client.Plan, at client.Progress, text planText) error {
	ran := ""
	if at.Done > 0 {
		ran = fmt.Sprintf(" Its first %s steps have run, and are left out.", amount.Count(at.Done))
	}
	result := map[string]any{
		"code": plan.Code(), "account": plan.Account, "sender": plan.Sender, "last_block": plan.LastBlock,
		"steps": len(plan.Steps), "steps_done": at.Done, "operations": text.lines, "totals": text.totals, "powers": text.powers,
	}
	all := ""
	if len(text.lines) > 1 {
		all = fmt.Sprintf("That is %s. ", text.summary())
	}
	return out.Result(result, "Key %s proposes this for account %s, to run by block %d, in about %v.%s\n  %s\n%sNothing is signed yet. To approve exactly this, add --code %s",
		plan.PublicKey.Checksummed(), client.FormatAccount(plan.Account), plan.LastBlock, blocksTime(c, plan.LastBlock-at.Height), ran, strings.Join(text.lines, "\n  "), all, plan.Code())
}

func (a approveCmd) revoke(ctx context.Context, out *Output, c *client.Client, plan *client.Plan, key uint64) error {
	tx, err := a.takeBack(ctx, out, c, key, &plan.Sender)
	if err != nil {
		return err
	}
	at, err := c.Progress(ctx, plan)
	if err != nil {
		return err
	}
	other := ""
	if at.Approver != nil {
		other = fmt.Sprintf(" But key %d has approved the rest.", *at.Approver)
	}
	return out.Result(tx, "From block %d you approve nothing. Of the plan's %s steps, %s have run.%s", tx.Height, amount.Count(len(plan.Steps)), amount.Count(at.Done), other)
}

// revokeAny takes back whatever the key approves.
func (a approveCmd) revokeAny(ctx context.Context, out *Output, c *client.Client) error {
	if err := catchUp(ctx, c, "what the key approves"); err != nil {
		return err
	}
	key, err := a.hold(ctx, out, c)
	if err != nil {
		return err
	}
	key.release()
	unsettled := payrun.AwaitPending(ctx, c, key.entry.Account, func(op client.Op) bool { return op.Kind == frame.Approve })
	switch tx, err := a.takeBack(ctx, out, c, key.entry.Index, nil); {
	case err != nil:
		return err
	case tx != nil:
		return out.Result(tx, "From block %d you approve nothing. `quayside statement` shows what has run.", tx.Height)
	case unsettled != nil && (!a.Force || !errors.Is(unsettled, payrun.ErrHeld)): // one may be on its way
		return unsettled
	}
	own, err := c.Key(ctx, key.entry.Index)
	if err != nil {
		return err
	}
	return out.Result(own, "You approve nothing, so nothing was signed.")
}

// takeBack revokes for a sender unless that is nil, and then any approval that the key is seen to have. With --force that
// includes one which silent sequencers hold. It returns the last revocation, if there was any.
func (a approveCmd) takeBack(ctx context.Context, out *Output, c *client.Client, key uint64, sender *uint64) (tx *api.Transaction, err error) {
	for outlast := outlastRights(ctx, out, c, a.Force); ; {
		if sender != nil {
			if tx, err = a.do(ctx, out, c, client.RevokeApproval(*sender)); err != nil {
				return nil, err
			}
		}
		approves, err := outlast(func() (bool, error) {
			own, err := c.Key(ctx, key)
			sender = new(own.GetApproval().GetSender())
			return own.GetApproval() != nil, err
		})
		if err != nil {
			return nil, fmt.Errorf("%w: an approval may still stand or land: %s; give the same command again", client.ErrUnknown, err.Error())
		} else if !approves {
			return tx, nil
		}
	}
}
