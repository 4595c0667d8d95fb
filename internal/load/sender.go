package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/serve"
	"github.com/tidewell/quayside/internal/wake"
	"github.com/tidewell/quayside/internal/workload"
)

const (
	sendEvery = 2 * time.Millisecond
	// A stream stops reading at 256 unanswered requests.
	maxBatchesOut = 256
	maxTxsOut     = 1 << 16
	// answerTimeout is when a silent node is left for the next.
	answerTimeout = 5 * time.Second
	// The pause before resending. It is capped, since arrivals do not wait for it.
	minPause, maxPause = 20 * time.Millisecond, 200 * time.Millisecond
)

// sender submits one shard of the traffic over one stream at a time.
type sender struct {
	*run
	backlog
	tally   *tally
	http    *http.Client
	clients []apiconnect.SequencerServiceClient
	node    int

	hangUpAt time.Duration // when the connection's Lifetime ends

	out    []Sent // unanswered, oldest first
	txsOut int
}

func (r *run) newSenders(t *tally) ([]*sender, error) {
	var senders []*sender
	for n := range r.Connections {
		shard := n*r.Shards + r.Shard
		generator, err := r.Population.NewGenerator(workload.Config{
			Chain: r.chain, Mix: r.Mix, OpsPerTx: r.OpsPerTx, Shard: shard, Shards: r.Connections * r.Shards, Reserved: r.Reserved,
		})
		if err != nil {
			return nil, err
		}
		s := &sender{run: r, tally: t, node: n % len(r.Sequencers)}
		s.generate, s.sparse = generator.Next, r.Single
		s.schedule = schedule{next: int64(n), stride: int64(r.Connections), total: t.requests, perSecond: r.Rate / float64(r.OpsPerTx)}
		if s.http = serve.NewClient(); r.Single {
			s.http = serve.NewSimpleClient()
		}
		s.hangUpAt = r.Lifetime * time.Duration(n+1) / time.Duration(r.Connections) // so that they take turns
		for _, address := range r.Sequencers {
			s.clients = append(s.clients, apiconnect.NewSequencerServiceClient(s.http, serve.URL(address)))
		}
		senders = append(senders, s)
	}
	return senders, nil
}

// send returns when every arrival has been taken or given up, or ctx ends.
func (s *sender) send(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx) // thousands of senders would contend for the locks of a shared one
	defer cancel()
	attempt := s.stream
	if s.Single {
		attempt = s.singly
	}
	defer s.http.CloseIdleConnections()
	for {
		err := attempt(ctx)
		if err == nil {
			return
		}
		if code := connect.CodeOf(err); code == connect.CodeInvalidArgument || code == connect.CodeFailedPrecondition {
			s.fail(fmt.Errorf("sequencer %s: %w", s.Sequencers[s.node], err))
		}
		for len(s.out) > 0 {
			s.answered(ctx, nil, err)
		}
		if !s.resume(ctx) {
			return
		}
		s.node = (s.node + 1) % len(s.clients)
	}
}

var errMoveOn = errors.New("the node cannot take transactions now")

type answer struct {
	response *api.SubmitResponse
	err      error
}

// stream sends to one node until all is done, or that node should be left.
func (s *sender) stream(ctx context.Context) error {
	requests, answers, hangUp := s.connect(ctx)
	defer hangUp()
	tick := time.NewTicker(sendEvery)
	defer tick.Stop()
	for len(s.out) > 0 || !s.done() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case a := <-answers:
			if a.err != nil {
				return a.err
			}
			if err := s.checkResponse(a.response); err != nil {
				s.fail(fmt.Errorf("sequencer %s: %w", s.Sequencers[s.node], err))
				return err
			}
			s.answered(ctx, a.response, nil)
		case <-tick.C:
			switch {
			case len(s.out) > 0 && len(answers) == 0 && s.now()-s.out[0].At > answerTimeout:
				return fmt.Errorf("no answer in %v", answerTimeout)
			case len(s.returned) == 0:
				s.submit(ctx, requests)
			case len(s.out) == 0 && s.moveOn:
				return errMoveOn
			case len(s.out) == 0:
				s.resume(ctx)
			}
		}
	}
	return nil
}

// singly is stream for a client that makes one call for each transaction, and waits for its answer.
func (s *sender) singly(ctx context.Context) error {
	for !s.done() {
		r, ok := s.next(s.now(), s.tally.hasRoom())
		if !ok {
			if !wake.Sleep(ctx, max(s.schedule.due()-s.now(), sendEvery)) {
				return ctx.Err()
			}
			continue
		}
		if s.Lifetime > 0 && s.now() >= s.hangUpAt {
			s.http.CloseIdleConnections()
			s.hangUpAt += (s.now() - s.hangUpAt).Truncate(s.Lifetime) + s.Lifetime
			s.hangUps.Add(1)
		}
		sent := Sent{At: s.now(), Node: s.node, Requests: []Request{r}}
		s.emit(ctx, sent)
		s.out, s.txsOut = append(s.out, sent), 1
		call, cancel := context.WithTimeout(ctx, answerTimeout)
		response, err := s.clients[s.node].Submit(call, &api.SubmitRequest{ChainId: s.chain[:], Transactions: [][]byte{r.Bytes}})
		cancel()
		if err != nil {
			return err
		}
		if err := s.checkResponse(response); err != nil {
			s.fail(fmt.Errorf("sequencer %s: %w", s.Sequencers[s.node], err))
			return err
		}
		if s.answered(ctx, response, nil); s.moveOn {
			return errMoveOn
		} else if len(s.returned) > 0 {
			s.resume(ctx)
		}
	}
	return nil
}

// connect opens a stream. Its own goroutines do the I/O, so that a frozen node
// cannot keep the sender from noticing.
func (s *sender) connect(ctx context.Context) (chan<- *api.SubmitRequest, <-chan answer, func()) {
	ctx, cancel := context.WithCancel(ctx)
	requests, answers := make(chan *api.SubmitRequest, maxBatchesOut), make(chan answer, maxBatchesOut)
	deliver := func(a answer) bool {
		select {
		case answers <- a:
		case <-ctx.Done():
		}
		return a.err == nil && ctx.Err() == nil
	}
	var pumps sync.WaitGroup
	client := s.clients[s.node]
	pumps.Go(func() {
		stream, err := client.SubmitStream(ctx)
		if err != nil {
			deliver(answer{err: err})
			return
		}
		defer func() { _ = stream.CloseRequest() }()
		pumps.Go(func() {
			defer func() { _ = stream.CloseResponse() }()
			for more := true; more; {
				response, err := stream.Receive()
				more = deliver(answer{response, err})
			}
		})
		for request := range requests {
			if err := stream.Send(request); err != nil {
				if !errors.Is(err, io.EOF) { // for which Receive has the cause
					deliver(answer{err: err})
				}
				return
			}
		}
	})
	return requests, answers, func() {
		cancel()
		close(requests)
		pumps.Wait()
	}
}

func (s *sender) submit(ctx context.Context, requests chan<- *api.SubmitRequest) {
	for len(s.out) < maxBatchesOut && s.txsOut < maxTxsOut {
		batch := s.batch(s.now(), s.tally.hasRoom())
		if len(batch) == 0 {
			return
		}
		request := &api.SubmitRequest{ChainId: s.chain[:], Transactions: make([][]byte, len(batch))}
		for i := range batch {
			request.Transactions[i] = batch[i].Bytes
		}
		sent := Sent{At: s.now(), Node: s.node, Requests: batch}
		s.emit(ctx, sent)
		s.out, s.txsOut = append(s.out, sent), s.txsOut+len(batch)
		requests <- request
		if len(batch) < maxBatchTxs {
			return
		}
	}
}

// checkResponse fails on an answer after which the load cannot go on.
func (s *sender) checkResponse(response *api.SubmitResponse) error {
	if len(s.out) == 0 || len(response.GetReceipts()) != len(s.out[0].Requests) {
		return fmt.Errorf("a response with %d receipts fits no request", len(response.GetReceipts()))
	}
	for i, receipt := range response.GetReceipts() {
		r := &s.out[0].Requests[i]
		if receipt.GetStatus() == api.Receipt_USED && !r.doubted {
			return fmt.Errorf("key %d has used sequence number %d, with no attempt in doubt: a load needs a chain that has had none", r.Key, r.Sequence)
		}
		switch refusal := receipt.GetRefusal(); refusal.GetCode() {
		case api.Refusal_MALFORMED, api.Refusal_BAD_SIGNATURE, api.Refusal_REVOKED_KEY:
			return fmt.Errorf("key %d, sequence number %d was refused for good: %s", r.Key, r.Sequence, refusal.GetMessage())
		}
	}
	return nil
}

// answered ends the oldest attempt that is out.
func (s *sender) answered(ctx context.Context, response *api.SubmitResponse, err error) {
	sent := s.out[0]
	s.out, s.txsOut = s.out[1:], s.txsOut-len(sent.Requests)
	s.emit(ctx, Answered{At: s.now(), Node: sent.Node, Requests: sent.Requests, Response: response, Err: err})
	s.settle(sent.Requests, response.GetReceipts())
}

// resume starts the next round after a pause, and reports whether ctx is still live.
func (s *sender) resume(ctx context.Context) bool {
	pause := min(max(s.retryAfter, minPause), maxPause)
	if givenUp := s.rewind(); len(givenUp) > 0 {
		s.emit(ctx, GaveUp{At: s.now(), Requests: givenUp})
	}
	return wake.Sleep(ctx, pause)
}
