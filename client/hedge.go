package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/sys/net/pass"
)

// A request goes to the next node too, once it has taken submitHedge longer than twice the last.
// That is a little less than the sequencers take to replace a silent leader.
const submitHedge = 300 * time.Millisecond

// hedgeAfter allows a large request time in proportion to the last, since on a slow line two copies would only hold each other up.
func (s *sender) hedgeAfter(size int) time.Duration {
	return submitHedge + 2*s.took*time.Duration(max(1, size/max(s.size, leastRequestBytes)))
}

// attempt is what one node made of a request.
type attempt struct {
	response *api.SubmitResponse
	err      error
}

func (a attempt) tookAll() bool {
	return a.err == nil && !slices.ContainsFunc(a.response.Receipts, func(r *api.Receipt) bool {
		return r.Status != api.Receipt_ACCEPTED && r.Status != api.Receipt_POSTED
	})
}

// refused reports whether an honest node did not take a transaction.
func (a attempt) refused(i int) bool {
	if a.err != nil {
		return turnedAway(a.err)
	}
	return a.response.Receipts[i].Status == api.Receipt_REFUSED
}

func (s *sender) start(ctx context.Context, node sequencer, request *api.SubmitRequest) <-chan attempt {
	done := make(chan attempt, 1)
	go func() {
		ctx, call := connect.NewClientContext(ctx)
		call.RequestHeader().Set(pass.Header, s.shown())
		response, err := node.Submit(ctx, request)
		if err == nil && len(response.Receipts) != len(request.Transactions) {
			err = fmt.Errorf("%d receipts for %d transactions", len(response.Receipts), len(request.Transactions))
		}
		done <- attempt{response, err}
	}()
	return done
}

// hedged returns a node's answer to a request, unless it is late and the next node takes the whole request first.
// Whatever the other node did not plainly refuse becomes doubtful.
func (s *sender) hedged(ctx context.Context, node sequencer, request *api.SubmitRequest, batch []*flight, after time.Duration) attempt {
	ring := &s.client.sequencers
	turn, own := ring.turn.Load(), s.start(ctx, node, request)
	select {
	case answer := <-own:
		return answer
	case <-time.After(after):
	}
	next := ring.nodes[ring.at(turn+1)]
	if next == node {
		return <-own
	}
	spare := s.start(ctx, next, request)
	answer, other := attempt{err: errUnsure}, attempt{err: errUnsure}
	for awaited := 2; awaited > 0 && !answer.tookAll(); awaited-- {
		select {
		case answer = <-own:
		case other = <-spare:
			if other.tookAll() {
				answer, other = other, answer
				ring.turn.CompareAndSwap(turn, turn+1)
			}
		}
	}
	for i, f := range batch {
		f.doubtful = f.doubtful || !other.refused(i)
	}
	return answer
}
