package verifier

import (
	"context"
	"sync"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// Verdicts is what a node thinks of the roots. It needs no history, so a node that serves no reads has them too.
type Verdicts struct {
	Status *api.GetVerifierStatusResponse
	// SigningID changes when the ledger is restored, which takes batches' numbers back. It is zero until the node has heard from the ledger.
	SigningID frame.ChainID
	// Decided has the periods that have been both decided and replayed since the last time, and Open the rest. Each is named by its last batch.
	Decided, Open []*api.Batch
}

// decisions wait for the next [Verdicts].
type decisions struct {
	mu      sync.Mutex
	batches []*api.Batch
}

func (d *decisions) add(b *api.Batch) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.batches = append(d.batches, b)
}

func (d *decisions) take() (batches []*api.Batch) {
	d.mu.Lock()
	defer d.mu.Unlock()
	batches, d.batches = d.batches, nil
	return batches
}

// tellVerdicts has the node give them to hear, once in each block time.
func (n *node) tellVerdicts(hear func(Verdicts)) {
	decided := new(decisions)
	n.OnDecision = decided.add
	n.FromStart(func(ctx context.Context) error {
		for clock.Sleep(ctx, n.Genesis.BlockTime()) {
			v := Verdicts{Status: n.status(), Open: n.openPeriods(), Decided: decided.take()}
			if id, known := n.knownSigningID(); known {
				v.SigningID = id
			}
			hear(v)
		}
		return ctx.Err()
	})
}

func (n *node) openPeriods() (periods []*api.Batch) {
	if n.Head.Get() == nil {
		return nil
	}
	judge, _, view := n.Judge()
	for period := view.Outline(view.Floor + 1); period != nil; period = view.Outline(period.Number + 1) {
		periods = append(periods, judge.Batch(period, history.ListedRoots))
	}
	return periods
}
