package cli

import (
	"context"

	"github.com/tidewell/quayside/internal/lab/demo"
)

type demoCmd struct {
	Seed *uint64 `help:"Seed of the operator's lie. By default, a fresh one."`
}

func (demoCmd) Help() string { return "It takes about a minute.\n\nExample:\n\n  quayside demo" }

func (c demoCmd) Run(ctx context.Context, out *Output) error {
	report, err := demo.Run(ctx, demo.Options{Seed: seedOrDraw(c.Seed), Say: out.Say})
	if err != nil {
		return err
	}
	return out.Result(report, "\nThe false root was thrown out before any money moved on it.")
}
