// Package demo plays Quayside's whole story on a real cluster, and tells it as it happens.
//
// Two clients deposit and trade. The operator claims a root with an invented
// withdrawal. A verifier that sees only the ledger bisects the claim to one
// instruction, the ledger runs it, and the operator loses its stake. The valid
// root becomes final, and an honest withdrawal is paid.
//
// Every fact that it tells is read back through the public client.
package demo

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

const (
	blockTime = 100 * time.Millisecond
	timeLimit = 5 * time.Minute
)

// Options says how to run the demo.
type Options struct {
	Binary string // the quayside command; by default, this process's own
	Seed   uint64
	Say    func(format string, args ...any)
}

// Report is what the demo found.
type Report struct {
	Seed              uint64 `json:"seed"`
	Processes         int    `json:"processes"`
	PostedOps         int    `json:"posted_ops"`
	Fills             int    `json:"fills"`
	FalseRootsRemoved int    `json:"false_roots_removed"`
	StepProofs        int    `json:"step_proofs"`
	FalseRootsFinal   int    `json:"false_roots_final"`
	ValidRootsRemoved int    `json:"valid_roots_removed"`
	WithdrawalsPaid   int    `json:"withdrawals_paid"`
}

// story is one run of the demo.
type story struct {
	*client.Client
	cluster *devnet.Cluster
	say     func(format string, args ...any)
	report  Report

	shipper, carrier *person
}

// Run plays the story in a temporary folder. It returns an error if any step ends otherwise than promised.
func Run(ctx context.Context, o Options) (Report, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeLimit, fmt.Errorf("the demo did not end within %v", timeLimit))
	defer cancel()
	dir, err := os.MkdirTemp("", "quayside-demo-")
	if err != nil {
		return Report{}, err
	}
	defer os.RemoveAll(dir)

	o.Say("1. Starting a cluster (seed %d)", o.Seed)
	cluster, err := devnet.Start(ctx, devnet.Options{Dir: dir, Binary: o.Binary, Ledgers: 5, Verifiers: 1, Genesis: devnet.Sample(blockTime)})
	if err != nil {
		return Report{}, err
	}
	defer cluster.Close()
	c, err := client.New(cluster.Network)
	if err != nil {
		return Report{}, err
	}
	defer c.Close()
	o.Say("   %d ledger validators, %d sequencers and a verifier are up, each a process.", len(cluster.Ledger), len(cluster.Sequencers))
	o.Say("   The ledger makes a block every %v here, where a real one takes 2s.", blockTime)
	o.Say("   You can watch at %s", serve.URL(cluster.Verifiers[0]))

	s := &story{Client: c, cluster: cluster, say: o.Say, report: Report{Seed: o.Seed, Processes: len(cluster.Nodes)}}
	for _, act := range []func(context.Context) error{s.trade, s.cheat, s.tally} {
		if err := act(cluster.Context()); err != nil {
			if cause := context.Cause(cluster.Context()); cause != nil && !errors.Is(err, cause) {
				err = errors.Join(err, cause)
			}
			return s.report, err
		}
	}
	return s.report, nil
}

// tally reads the totals back, and judges the run.
func (s *story) tally(ctx context.Context) error {
	escrow, err := s.Escrow(ctx)
	if err != nil {
		return err
	}
	usd := escrow.Assets[dollars]
	s.report.WithdrawalsPaid = int(escrow.WithdrawalsPaid)
	s.say("   The ledger took in %s, has paid out %s, and holds %s.",
		s.FormatAmount(dollars, usd.Deposited), s.FormatAmount(dollars, usd.PaidOut), s.FormatAmount(dollars, usd.Escrow))
	r := s.report
	if r.FalseRootsFinal > 0 || r.ValidRootsRemoved > 0 || r.FalseRootsRemoved == 0 || r.StepProofs == 0 || r.WithdrawalsPaid != 1 {
		return fmt.Errorf("the story did not end as promised: %+v", r)
	}
	return nil
}
