package follow

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// opinionPatience is how long the verifiers get to dispute one another's root.
const opinionPatience = 5 * time.Second

var errDissent = errors.New("another verifier has a different root")

// OwnVerifiers is [Verifiers] for a node that backs no root and answers for no money. Under a long window, the last final
// state is 8 days old. So it then takes a recent one on a verifier's word, unless another that answers has a different root.
func OwnVerifiers(g *genesis.Genesis, up *ledgerclient.Client, addresses []string) (sources []Source) {
	vouch := func(ctx context.Context, at replay.Checkpoint) error { return seekDissent(ctx, up, addresses, at) }
	for _, final := range Verifiers(g, up, addresses) {
		recent := *final.(*verifier)
		recent.vouch = vouch
		sources = append(sources, ownVerifier{&recent, final})
	}
	return sources
}

type ownVerifier struct {
	*verifier
	final Source
}

func (v ownVerifier) Snapshot(ctx context.Context, after uint64) (Start, error) {
	start, err := v.verifier.Snapshot(ctx, after)
	if errors.Is(err, errDissent) {
		return v.final.Snapshot(ctx, after)
	}
	return start, err
}

func seekDissent(ctx context.Context, up *ledgerclient.Client, addresses []string, at replay.Checkpoint) error {
	ctx, cancel := context.WithTimeout(ctx, opinionPatience)
	defer cancel()
	connections := serve.NewClient()
	defer connections.CloseIdleConnections()
	var calls errgroup.Group
	for _, address := range addresses {
		calls.Go(func() error {
			client, err := dialVerifier(up, connections, address)
			if err != nil {
				return err
			}
			told, _ := client.ListBatches(ctx, &api.ListBatchesRequest{From: at.Batch, Limit: 1}) // one that is down has no opinion
			for _, b := range told.GetBatches() {
				if b.Number == at.Batch && b.TrueRoot != "" && b.TrueRoot != at.Root.String() {
					return errDissent
				}
			}
			return nil
		})
	}
	return calls.Wait()
}
