package client

import (
	"context"
	"fmt"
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

// settled counts the transactions that need not be sent again.
func (a attempt) settled() (count int) {
	if a.err != nil {
		return 0
	}
	for _, r := range a.response.Receipts {
		if r.Status == api.Receipt_ACCEPTED || r.Status == api.Receipt_POSTED || r.Status == api.Receipt_USED {
			count++
		}
	}
	return count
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

// hedged returns a node's answer to a request, unless it is late and the next node settles more of it.
// Whatever the other node did not plainly refuse becomes doubtful.
func (s *sender) hedged(ctx context.Context, node sequencer, request *api.SubmitRequest, batch []*flight, after time.Duration) attempt {
	ring := &s.client.sequencers
	turn := ring.turn.Load()
	next := ring.nodes[ring.at(turn+1)]
	if socket := s.socket.Load(); socket.takes(request) {
		node = viaSocket{node, socket, s.shown()}
	}
	own := s.start(ctx, node, request)
	select {
	case answer := <-own:
		return answer
	case <-time.After(after):
	}
	if next == node {
		return <-own
	}
	answer, other := await(own, s.start(ctx, next, request), len(batch))
	if other.settled() > answer.settled() {
		answer, other = other, answer
		ring.turn.CompareAndSwap(turn, turn+1)
	}
	for i, f := range batch {
		f.doubtful = f.doubtful || !other.refused(i)
	}
	return answer
}

// await returns what two nodes have made of count transactions, as soon as the first has settled any or the
// spare all. After a lesser answer that could count, the other node has submitHedge to do better.
func await(own, spare <-chan attempt, count int) (answer, other attempt) {
	answer, other = attempt{err: errUnsure}, attempt{err: errUnsure}
	var enough <-chan time.Time
	for awaited := 2; awaited > 0 && answer.settled() == 0 && other.settled() < count; awaited-- {
		select {
		case answer = <-own:
			enough = time.After(submitHedge)
		case other = <-spare:
			if other.settled() > 0 {
				enough = time.After(submitHedge)
			}
		case <-enough:
		}
	}
	return answer, other
}
