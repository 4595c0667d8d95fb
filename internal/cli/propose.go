package cli

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/user/outfile"
)

// proposeFlag is for the commands that need two owners on a guarded account.
type proposeFlag struct {
	Propose string `placeholder:"PLAN" help:"Send nothing, and write a plan for a second key to approve. A guarded account needs this."`

	approver *uint64 // the only key that may approve it
}

var errNeedsPlan = usage(errors.New("nothing was sent: the account is guarded, so a second owner must approve this. Add --propose FILE"))

// needsPlan reports whether an owner's operations are those of a command with a [proposeFlag], and would be refused.
func needsPlan(entry *api.Key, ops []client.Op) bool {
	return entry.Owner && ops[0].Kind != frame.UseApproval && slices.ContainsFunc(ops, func(op client.Op) bool {
		return slices.Contains([]frame.OpKind{frame.Transfer, frame.Withdraw, frame.AddKey, frame.AddPayingKey, frame.Grant, frame.Earmark, frame.ReleaseEarmark}, op.Kind)
	})
}

// Validate is called by the parser. A plan replaces only another.
func (f proposeFlag) Validate() error {
	if f.Propose == "" {
		return nil
	} else if err := outfile.Check(f.Propose); err != nil {
		return err
	} else if _, err := readPlan(f.Propose); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s exists and is not a whole plan, so it is left as it is; give --propose another name", f.Propose)
	}
	return nil
}

// maxPlanBytes is far more than the largest payment file makes.
const maxPlanBytes = 1 << 30

func readPlan(path string) (*client.Plan, error) {
	if info, err := os.Stat(path); err != nil {
		return nil, err
	} else if !info.Mode().IsRegular() || info.Size() > maxPlanBytes {
		return nil, fmt.Errorf("%s: %w", path, client.ErrBadPlan)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	plan, err := client.ParsePlan(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return plan, nil
}

// proposeIf is [signerFlags.doIf] for a plan.
func (f proposeFlag) proposeIf(ctx context.Context, out *Output, c *client.Client, by keyFlags, check func(*heldKey) error, ops ...client.Op) error {
	key, err := by.hold(ctx, out, c)
	if err != nil {
		return err
	}
	defer key.release()
	if err := check(key); err != nil {
		return err
	}
	return f.writePlan(ctx, out, c, key.private, key.entry, ops)
}

func (f proposeFlag) propose(ctx context.Context, out *Output, c *client.Client, by keyFlags, ops ...client.Op) error {
	return f.proposeIf(ctx, out, c, by, func(*heldKey) error { return nil }, ops...)
}

func (f proposeFlag) writePlan(ctx context.Context, out *Output, c *client.Client, key ed25519.PrivateKey, entry *api.Key, ops []client.Op) error {
	plan, err := c.Propose(ctx, key, entry, f.approver, ops...)
	if err != nil {
		return planError(err)
	}
	text, err := describePlan(ctx, c, plan, 0)
	if err != nil {
		return err
	} else if err := outfile.WriteBytes(f.Propose, plan.Bytes()); err != nil {
		return err
	}
	return out.Result(map[string]any{"plan": f.Propose, "code": plan.Code(), "operations": len(text.lines), "steps": len(plan.Steps), "totals": text.totals},
		"Nothing was sent. %s has %s.\nHave another key run `quayside approve %[1]s`, and then run `quayside submit %[1]s` with this one, within a week.",
		f.Propose, text.summary())
}

// planError gives an error about a plan its exit code.
func planError(err error) error {
	switch {
	case errors.Is(err, client.ErrStalePlan):
		return usage(fmt.Errorf("nothing was sent: %w. See `quayside statement`, and propose what is still to do; `pay` leaves out the rows that are paid", err))
	case errors.Is(err, client.ErrNotYours), errors.Is(err, client.ErrBadPlan), errors.Is(err, fs.ErrNotExist):
		return usage(fmt.Errorf("nothing was sent: %w", err))
	}
	return err
}

// checkPayee refuses to propose a withdrawal to the proposer's own address by default.
func (f proposeFlag) checkPayee(to *string) error {
	if f.Propose != "" && to == nil {
		return usage(errors.New("with --propose, name the ledger address with --to. That address's one key can spend the money alone"))
	}
	return nil
}
