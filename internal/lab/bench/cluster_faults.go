package bench

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/internal/lab/chaos"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// A run has at least one fault of each kind, and a long one has one a minute.
const faultKinds, maxFaultGap = 3, time.Minute

// Fault is one node that was killed and started again. Times are in seconds.
type Fault struct {
	Node   string  `json:"node"`
	At     float64 `json:"at_s"` // from the start of the load
	Down   float64 `json:"down_s"`
	Rejoin float64 `json:"rejoin_s"` // from the restart until it was ready
}

// injectFaults kills the sequencers' leader, a ledger node and the verifier that
// the load first reads from, in turn. Each stays down for half of its turn.
// A node that is slow to rejoin holds up only its own kind, or the others' turns could come after the load.
func injectFaults(ctx context.Context, c *devnet.Cluster, duration time.Duration, progress func(string, ...any)) ([]Fault, error) {
	start, gap := time.Now(), min(duration/4, maxFaultGap)
	ledgers, faults := c.Of(deploy.Ledger), make([]Fault, duration/gap-1)
	group, ctx := errgroup.WithContext(ctx)
	strike := func(turn int) (err error) {
		if err := waitUntil(ctx, start.Add(time.Duration(turn+1)*gap)); err != nil {
			return err
		}
		var node *devnet.Node
		switch turn % faultKinds {
		case 0:
			if node, err = chaos.Leader(ctx, c); err != nil {
				return err
			}
		case 1:
			node = ledgers[turn/faultKinds%len(ledgers)]
		case 2:
			node = c.Of(deploy.Verifier)[0]
		}
		fault := Fault{Node: node.Name, At: time.Since(start).Seconds(), Down: (gap / 2).Seconds()}
		progress("%4.0f s: killing %s.", fault.At, node.Name)
		rejoin, err := killAndRestart(ctx, node, gap/2)
		if err != nil {
			return err
		}
		fault.Rejoin = rejoin.Seconds()
		progress("%4.0f s: %s is ready, %.1f s after its restart.", time.Since(start).Seconds(), node.Name, fault.Rejoin)
		faults[turn] = fault
		return nil
	}
	for kind := range faultKinds {
		group.Go(func() (err error) {
			for turn := kind; turn < len(faults) && err == nil; turn += faultKinds {
				err = strike(turn)
			}
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(faults, func(f Fault) bool { return f.Node == "" }), err
}

func killAndRestart(ctx context.Context, node *devnet.Node, down time.Duration) (rejoin time.Duration, err error) {
	if err := chaos.Crash(ctx, down, node); err != nil {
		return 0, err
	}
	restarted := time.Now()
	err = chaos.Rejoin(ctx, node)
	return time.Since(restarted), err
}

func waitUntil(ctx context.Context, when time.Time) error {
	clock.Sleep(ctx, time.Until(when))
	return context.Cause(ctx)
}
