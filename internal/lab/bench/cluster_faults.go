package bench

import (
	"context"
	"time"

	"github.com/tidewell/quayside/internal/lab/chaos"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// A run has at least one fault of each kind, and a long one has one a minute.
const maxFaultGap = time.Minute

// Fault is one node that was killed and started again. Times are in seconds.
type Fault struct {
	Node   string  `json:"node"`
	At     float64 `json:"at_s"` // from the start of the load
	Down   float64 `json:"down_s"`
	Rejoin float64 `json:"rejoin_s"` // from the restart until it was ready
}

// injectFaults kills the sequencers' leader, a ledger node and the verifier that
// the load first reads from, in turn. Each stays down for half of its turn.
func injectFaults(ctx context.Context, c *devnet.Cluster, duration time.Duration, progress func(string, ...any)) (faults []Fault, err error) {
	start, gap := time.Now(), min(duration/4, maxFaultGap)
	ledgers := c.Of(deploy.Ledger)
	for turn := 0; time.Duration(turn+2)*gap <= duration; turn++ {
		if err := waitUntil(ctx, start.Add(time.Duration(turn+1)*gap)); err != nil {
			return faults, err
		}
		var node *devnet.Node
		switch turn % 3 {
		case 0:
			if node, err = chaos.Leader(ctx, c); err != nil {
				return faults, err
			}
		case 1:
			node = ledgers[turn/3%len(ledgers)]
		case 2:
			node = c.Of(deploy.Verifier)[0]
		}
		fault := Fault{Node: node.Name, At: time.Since(start).Seconds(), Down: (gap / 2).Seconds()}
		progress("%4.0f s: killing %s.", fault.At, node.Name)
		rejoin, err := killAndRestart(ctx, node, gap/2)
		if err != nil {
			return faults, err
		}
		fault.Rejoin = rejoin.Seconds()
		progress("%4.0f s: %s is ready, %.1f s after its restart.", time.Since(start).Seconds(), node.Name, fault.Rejoin)
		faults = append(faults, fault)
	}
	return faults, nil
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
