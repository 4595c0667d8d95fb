package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

const (
	// feedSilence is when a feed, which speaks every second, is left for another.
	feedSilence = 5 * time.Second
	// patience is how long a node may take to start, or to catch up at the end.
	patience = 2 * time.Minute
	lagEvery = 250 * time.Millisecond
)

// watchMarks passes on one node's posted marks, until ctx ends.
func (r *run) watchMarks(ctx context.Context, node int) {
	client := apiconnect.NewSequencerServiceClient(serve.NewClient(), serve.URL(r.takers[node]))
	for last := uint64(0); ctx.Err() == nil; clock.Sleep(ctx, pollEvery) {
		stream, err := client.WatchPosted(ctx, &api.WatchPostedRequest{AfterTicket: last})
		if err != nil {
			continue
		}
		for stream.Receive() {
			last = stream.Msg().GetTicket()
			r.emit(ctx, Marked{At: r.now(), Node: node, Mark: stream.Msg()})
		}
		stream.Close()
	}
}

// verifiers reads from the cluster's verifiers.
type verifiers struct {
	*run
	clients []apiconnect.VerifierServiceClient
	lags    []uint64
}

func (r *run) dialVerifiers() *verifiers {
	v := &verifiers{run: r, lags: make([]uint64, len(r.Verifiers))}
	client := serve.NewClient()
	for _, address := range r.Verifiers {
		v.clients = append(v.clients, apiconnect.NewVerifierServiceClient(client, serve.URL(address)))
	}
	return v
}

// ready waits until every verifier is current, and returns the number of a
// transaction that comes before any of this load's.
func (v *verifiers) ready(ctx context.Context) (from uint64, err error) {
	for node, client := range v.clients {
		err := insist(ctx, patience, func(ctx context.Context) error {
			status, err := client.GetVerifierStatus(ctx, &api.GetVerifierStatusRequest{})
			switch {
			case err != nil:
				return err
			case status.GetChainId() != v.Genesis.ID().String():
				v.fail(fmt.Errorf("verifier %s is on chain %s, and the genesis is of %s", v.Verifiers[node], status.GetChainId(), v.Genesis.ID()))
			case status.GetNotReady() != "" || status.GetFreshness().GetStale():
				return errors.New(status.GetNotReady() + status.GetFreshness().GetReason())
			}
			from = max(from, status.GetPosition().GetTransactions())
			return nil
		})
		if ctx.Err() != nil {
			return 0, context.Cause(ctx)
		} else if err != nil {
			return 0, fmt.Errorf("verifier %s is not ready: %w", v.Verifiers[node], err)
		}
	}
	return from, nil
}

// watchOutcomes follows one verifier's feed, and resumes on the next if it fails. Shards begin on different ones.
func (v *verifiers) watchOutcomes(ctx context.Context, from uint64) {
	for node := v.Shard % len(v.clients); ctx.Err() == nil; node = (node + 1) % len(v.clients) {
		from = v.readFeed(ctx, node, from)
		clock.Sleep(ctx, pollEvery)
	}
}

func (v *verifiers) readFeed(ctx context.Context, node int, from uint64) (next uint64) {
	call, hangUp := context.WithCancel(ctx)
	defer hangUp()
	silence := time.AfterFunc(feedSilence, hangUp)
	defer silence.Stop()
	stream, err := v.clients[node].WatchOutcomes(call, &api.WatchOutcomesRequest{From: &from, SigningId: v.signingID.String(), Ids: true})
	if err != nil {
		return from
	}
	defer stream.Close()
	for next = from; stream.Receive(); {
		m := stream.Msg()
		v.emit(ctx, Replayed{At: v.now(), Node: node, Outcomes: m})
		// A node that is cut off goes on saying that it has nothing.
		if next = m.GetNext(); len(m.GetKeys()) > 0 || !m.GetFreshness().GetStale() {
			silence.Reset(feedSilence)
		}
	}
	return next
}

// watchLag measures a verifier against blocks that the load itself has seen. One
// that does not answer stays where it last was.
func (v *verifiers) watchLag(ctx context.Context, node int) {
	for height := v.ledger.Tip().Height; clock.Sleep(ctx, lagEvery); {
		tip := v.ledger.Tip().Height
		call, cancel := context.WithTimeout(ctx, feedSilence)
		status, _ := v.clients[node].GetVerifierStatus(call, &api.GetVerifierStatusRequest{})
		cancel()
		if height = max(height, status.GetPosition().GetHeight()); tip > height && ctx.Err() == nil {
			v.lags[node] = max(v.lags[node], tip-height)
		}
	}
}

func (v *verifiers) reportLag(r *Result) {
	r.VerifierLags, r.VerifierLagMaxBlocks = v.lags, slices.Max(v.lags)
}

// checkRoots holds that all verifiers computed the same root for each batch,
// that no other became final, and that none of those was removed.
func (v *verifiers) checkRoots(ctx context.Context, r *Result) {
	roots, votes := map[uint64]string{}, map[uint64]int{}
	for node := range v.clients {
		batches, err := v.batches(ctx, node)
		if err != nil {
			r.Unchecked = append(r.Unchecked, fmt.Sprintf("the roots of verifier %d: %v", node, err))
		}
		for _, b := range batches {
			n, root := b.GetNumber(), b.GetTrueRoot()
			if root == "" {
				continue
			}
			if votes[n]++; votes[n] == len(v.clients) {
				r.RootsCompared++
			}
			if roots[n] != "" && roots[n] != root {
				r.violate("verifier %d has root %s for batch %d, and another has %s", node, root, n, roots[n])
			}
			if roots[n] = root; b.GetFinalRoot() != "" && b.GetFinalRoot() != root {
				r.violate("batch %d is final with root %s, and verifier %d computed %s", n, b.GetFinalRoot(), node, root)
			}
			for _, claim := range b.GetRoots() {
				if claim.GetVerdict() == api.Verdict_VERDICT_VALID && claim.GetStanding() == api.Standing_STANDING_REMOVED {
					r.violate("the valid root of batch %d was removed", n)
				}
			}
		}
	}
}

func (v *verifiers) batches(ctx context.Context, node int) (batches []*api.Batch, err error) {
	const page = 1000
	for from, more := uint64(1), true; more && err == nil; {
		err = insist(ctx, patience, func(ctx context.Context) error {
			response, err := v.clients[node].ListBatches(ctx, &api.ListBatchesRequest{From: from, Limit: page})
			batches = append(batches, response.GetBatches()...)
			if more = len(response.GetBatches()) == page; more {
				from = batches[len(batches)-1].GetNumber() + 1
			}
			return err
		})
	}
	return batches, err
}
