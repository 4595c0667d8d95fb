package follow

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// opinionPatience is how long the verifiers get to dispute one another's root.
const opinionPatience = 5 * time.Second

// ErrEarly is why a verifier that started from a recent state refuses what needs a final one.
var ErrEarly = errors.New("this node started from a state that is not final yet; ask another verifier")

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

// Lenders is [OwnVerifiers] for one of those verifiers. If the others all started early, it starts from a final state, or nobody would serve one.
func Lenders(g *genesis.Genesis, up *ledgerclient.Client, addresses []string) (sources []Source) {
	anchors := Anchors(g, up)
	for _, recent := range OwnVerifiers(g, up, addresses) {
		sources = append(sources, lender{recent, anchors, up, addresses, replayWindows * g.Game.Window})
	}
	return sources
}

// replayWindows of blocks can be replayed in less time than it takes a recent state to become final.
const replayWindows = 4

type lender struct {
	Source
	anchors      Source
	up           *ledgerclient.Client
	all          []string
	mostToReplay uint64
}

func (l lender) Snapshot(ctx context.Context, after uint64) (Start, error) {
	if l.allAreEarly(ctx) {
		start, err := l.anchors.Snapshot(ctx, after)
		if err == nil {
			return start, nil
		} else if p := l.up.Pruning(ctx, after+1); (p.Kept || !p.ByAny) && l.up.Tip().Height <= after+l.mostToReplay {
			return Start{}, fmt.Errorf("no lender has a final state, so this node must: %w", err)
		}
	}
	return l.Source.Snapshot(ctx, after)
}

// allAreEarly reports whether a lender says that it has no final state, and none shows that it has one.
func (l lender) allAreEarly(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, opinionPatience)
	defer cancel()
	connections := serve.NewClient()
	defer connections.CloseIdleConnections()
	var early, final atomic.Bool
	var calls sync.WaitGroup
	for _, address := range l.all {
		calls.Go(func() {
			client, err := dialVerifier(l.up, connections, address)
			if err == nil {
				_, err = client.ProveBalance(ctx, &api.ProveBalanceRequest{})
			}
			if refusal, ok := errors.AsType[*connect.Error](err); ok && refusal.Message() == ErrEarly.Error() {
				early.Store(true)
			} else if err == nil || connect.CodeOf(err) == connect.CodeNotFound {
				final.Store(true)
				cancel()
			}
		})
	}
	calls.Wait()
	return early.Load() && !final.Load()
}
