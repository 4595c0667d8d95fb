package cli

import (
	"context"
	"errors"

	"github.com/tidewell/quayside/internal/lab/audit"
)

type auditCmd struct {
	Record string `arg:"" type:"existingdir" help:"The record's folder."`
	Fetch  bool   `help:"First fetch the blocks from the ledger that the record names."`
	// It lets a short run be judged; that was not measured. It is off so that a promise that was never tested
	// cannot pass for kept. Use it for a record that was not meant to test them all. See journal/audit-design.md.
	Partial bool `help:"Pass even if some promises were not exercised."`
}

func (auditCmd) Help() string {
	return "It fails unless every promise was exercised and held.\n\n" +
		"Example:\n\n  quayside chaos --faults overload,cut:verifier+kill:leader --leave --keep run1\n  quayside audit run1/record"
}

func (c *auditCmd) Run(ctx context.Context, out *Output) error {
	if c.Fetch {
		if err := audit.Fetch(ctx, c.Record); err != nil {
			return err
		}
	}
	report, err := audit.JudgeDir(ctx, c.Record)
	if err != nil {
		return err
	}
	var required []audit.ID
	for _, promise := range audit.Promises() {
		if !c.Partial {
			required = append(required, promise.ID)
		}
	}
	return errors.Join(out.Result(report, "%v", report), report.Err(required...))
}
