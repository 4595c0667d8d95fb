package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
)

// binaryFor returns the command that a node is to start with.
func (r *run) binaryFor(node *devnet.Node, usual string) string {
	if _, upgraded := r.upgraded.Load(node); r.UpgradeFrom != "" && !upgraded {
		return r.UpgradeFrom
	}
	return usual
}

// upgrade restarts a share of the nodes that run the earlier release, in turn and on
// this build, so that the last of the rounds to come finds none. It keeps the order that
// operators are told to: ledger nodes, then sequencers, then verifiers.
func (r *run) upgrade(ctx context.Context, random *rand.Rand, roundsLeft int) error {
	var old []*devnet.Node
	for _, role := range []deploy.Role{deploy.Ledger, deploy.Sequencer, deploy.Verifier} {
		nodes := slices.DeleteFunc(r.cluster.Of(role), func(node *devnet.Node) bool { return r.binaryFor(node, "") == "" })
		random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
		old = append(old, nodes...)
	}
	for _, node := range old[:(len(old)+roundsLeft-1)/roundsLeft] {
		r.Progress("%4.0f s: upgrade %s", r.record.Now().Seconds(), node.Name)
		node.Stop()
		r.upgraded.Store(node, true)
		if err := errors.Join(node.Start(), Rejoin(ctx, node)); err != nil {
			return fmt.Errorf("upgrading %s: %w", node.Name, err)
		}
	}
	return nil
}
