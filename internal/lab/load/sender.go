package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/gctune"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

const (
	// A stream sends what is due this often. Its wait for that counts, so below signAheadRate it is brisk.
	sendEvery, brisklyEvery = 2 * time.Millisecond, 500 * time.Microsecond
	briskConnections        = 16 // more would spend the process on their ticks
	// Below signAheadRate transactions a second, signing takes under a tenth of a core.
	signAheadRate = 100_000
	// Connections for single requests are opened dialLead before the start, dialsAtOnce at a time.
	dialLead, dialsAtOnce = 20 * time.Second, 128
	// A stream stops reading at 256 unanswered requests.
	maxBatchesOut = 256
	maxTxsOut     = 1 << 18
	// answerTimeout is when a silent node is left for the next.
	answerTimeout = 5 * time.Second
	// The pause before resending. It is capped, since arrivals do not wait for it.
	minPause, maxPause = 20 * time.Millisecond, 200 * time.Millisecond
)

// sender submits one shard of the traffic over one stream at a time.
type sender struct {
	*run
	backlog
	tally *tally
	http  interface {
		connect.HTTPClient
		CloseIdleConnections()
	}
	client apiconnect.SequencerServiceClient // of node
	turn   int
	order  []int // in which it tries the gateways
	failed int   // nodes that it has left since it was last served by one that it was not passed on to
	// The node has told it to try another; the one before did.
	passedOn, wasPassedOn bool
	node                  int
	single                bool // it makes a call for each transaction

	hangUpAt time.Duration // when the connection's Lifetime ends

	out    []Sent // unanswered, oldest first
	txsOut int
}

// schedules returns this process's arrivals: those that its connections share, and the hot account's.
// That has one key, so the first shard sends for it on a stream of its own, at 40% of all shards' rates.
func (c *Config) schedules() (ordinary, hot schedule) {
	at := func(rate float64) schedule {
		perSecond := rate / float64(c.OpsPerTx)
		return schedule{stride: 1, total: int64(perSecond * c.Duration.Seconds()), perSecond: perSecond}
	}
	if c.Skew != workload.Hot {
		return at(c.Rate), hot
	}
	if c.Shard == 0 {
		hot = at(c.Rate * float64(c.Shards) * workload.HotSenderShare)
	}
	return at(c.Rate * (1 - workload.HotSenderShare)), hot
}

func (r *run) newSenders(t *tally) ([]*sender, error) {
	ordinary, hot := r.schedules()
	senders := make([]*sender, r.Connections+int(min(hot.total, 1)))
	for n := range senders {
		s := &sender{run: r, tally: t, turn: r.Shard*r.Connections + n, single: r.Single}
		s.order = gatewayOrder(len(r.Gateways), s.turn)
		traffic := workload.Config{
			Chain: r.signingID, Mix: r.Mix, Skew: r.Skew, OpsPerTx: r.OpsPerTx, Reserved: r.Reserved, Edition: r.Genesis.Setup().Edition,
			Part: workload.Others, Shard: n*r.Shards + r.Shard, Shards: r.Connections * r.Shards,
		}
		s.schedule = schedule{next: int64(n), stride: int64(r.Connections), total: ordinary.total, perSecond: ordinary.perSecond}
		if n == r.Connections {
			traffic.Part, traffic.Shard, traffic.Shards = workload.HotSender, 0, 1
			s.schedule, s.single = hot, false
		}
		generator, err := r.Population.NewGenerator(traffic)
		if err != nil {
			return nil, err
		}
		s.tape = tape{chain: r.signingID, generator: generator, sender: uint32(n), sparse: s.single}
		if s.single {
			s.http = &call.Line{Timeout: answerTimeout}
		} else {
			s.http = call.NewClient()
		}
		s.turnTo(s.nextNode())
		s.hangUpAt = r.Lifetime * time.Duration(n+1) / time.Duration(r.Connections) // so that they take turns
		senders[n] = s
	}
	return senders, nil
}

// signAhead fills the senders' tapes, if the rate is one at which signing would take cores from the run.
func (r *run) signAhead(ctx context.Context, senders []*sender, requests int64) {
	if r.SignAhead == 0 || !r.Single && float64(requests) < signAheadRate*r.Duration.Seconds() {
		return
	}
	r.Progress("Signing up to %d MiB of transactions ahead.", r.SignAhead>>20)
	parallel.For(len(senders), func(n int) {
		s := senders[n]
		count := s.schedule.total/s.schedule.stride + 1
		s.tape.record(ctx, count, int64(float64(r.SignAhead)*float64(count)/float64(requests)))
	})
	gctune.Warm()
}

// dialAhead opens the connections for single requests. Thousands at once would measure the kernel's queue of new ones.
func dialAhead(ctx context.Context, senders []*sender) {
	var dials errgroup.Group
	dials.SetLimit(dialsAtOnce)
	began := time.Now()
	for _, s := range senders {
		if s.single && time.Since(began) < dialLead {
			dials.Go(func() error {
				_, err := s.client.Status(ctx, &api.SequencerStatusRequest{})
				return err
			})
		}
	}
	_ = dials.Wait() // a sender that has no connection dials when it first sends
}

// send returns when every arrival has been taken or given up, or ctx ends.
func (s *sender) send(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx) // thousands of senders would contend for the locks of a shared one
	defer cancel()
	attempt := s.stream
	if s.single {
		attempt = s.singly
	}
	defer s.http.CloseIdleConnections()
	for {
		err := attempt(ctx)
		if err == nil {
			return
		}
		if code := connect.CodeOf(err); code == connect.CodeInvalidArgument || code == connect.CodeFailedPrecondition {
			s.fail(fmt.Errorf("sequencer %s: %w", s.takers[s.node], err))
		}
		for len(s.out) > 0 {
			s.answered(ctx, nil, err)
		}
		if (!s.passedOn || len(s.returned) > 0) && !s.resume(ctx) {
			return
		}
		s.wasPassedOn, s.passedOn = s.passedOn, false
		s.turn, s.failed = s.turn+1, s.failed+1
		s.turnTo(s.nextNode())
	}
}

func (s *sender) turnTo(node int) {
	s.node, s.client = node, apiconnect.NewSequencerServiceClient(s.http, call.URL(s.takers[node]))
}

// nextNode goes round the gateways, with a sequencer after each round in which all have failed.
func (s *sender) nextNode() int {
	gateways := len(s.Gateways)
	if s.failed%(gateways+1) == gateways {
		return s.turn / (gateways + 1) % len(s.Sequencers)
	}
	return len(s.Sequencers) + s.order[(s.turn-s.failed/(gateways+1))%gateways]
}

// gatewayOrder shuffles the gateways, as the clients do, so that a failed one's senders do not all go to the same other.
// The one at the first turn stays in place, so that senders begin evenly spread.
func gatewayOrder(gateways, firstTurn int) []int {
	order := rand.New(rand.NewPCG(uint64(firstTurn), 0)).Perm(gateways)
	if gateways > 0 {
		first := firstTurn % gateways
		at := slices.Index(order, first)
		order[first], order[at] = order[at], order[first]
	}
	return order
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
	if s.Rate*float64(s.Shards) < signAheadRate && s.Connections <= briskConnections {
		tick.Reset(brisklyEvery)
	}
	for len(s.out) > 0 || !s.done() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case a := <-answers:
			if a.err != nil {
				return a.err
			}
			if err := s.checkResponse(a.response); err != nil {
				s.fail(fmt.Errorf("sequencer %s: %w", s.takers[s.node], err))
				return err
			}
			s.answered(ctx, a.response, nil)
		case <-tick.C:
			switch {
			case len(s.out) > 0 && len(answers) == 0 && s.now()-s.out[0].At > answerTimeout:
				return fmt.Errorf("no answer in %v", answerTimeout)
			case len(s.returned) == 0 && !s.passedOn:
				s.submit(ctx, requests)
			case len(s.out) == 0 && (s.moveOn || s.passedOn):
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
			if !clock.Sleep(ctx, max(s.schedule.due()-s.now(), sendEvery)) {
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
		response, err := s.client.Submit(ctx, &api.SubmitRequest{ChainId: s.signingID[:], Transactions: [][]byte{r.Bytes}})
		if err != nil {
			return err
		}
		if err := s.checkResponse(response); err != nil {
			s.fail(fmt.Errorf("sequencer %s: %w", s.takers[s.node], err))
			return err
		}
		s.answered(ctx, response, nil)
		if s.moveOn || s.passedOn {
			return errMoveOn
		} else if len(s.returned) > 0 {
			s.resume(ctx)
		}
	}
	return nil
}

// connect opens a stream. Its own goroutines do the I/O, so that a frozen node
// cannot keep the sender from noticing. Hanging up does not wait for them: a write that waits
// for HTTP/2's window ignores its context, and ends only when the node thaws or fails a ping.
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
	client := apiconnect.NewSequencerServiceClient(wholeMessages{s.http}, call.URL(s.takers[s.node]))
	go func() {
		stream, err := client.SubmitStream(ctx)
		if err != nil {
			deliver(answer{err: err})
			return
		}
		defer func() { _ = stream.CloseRequest() }()
		go func() {
			defer func() { _ = stream.CloseResponse() }()
			for more := true; more; {
				response, err := stream.Receive()
				more = deliver(answer{response, err})
			}
		}()
		for request := range requests {
			if err := stream.Send(request); err != nil {
				if !errors.Is(err, io.EOF) { // for which Receive has the cause
					deliver(answer{err: err})
				}
				return
			}
		}
	}()
	return requests, answers, func() {
		cancel()
		close(requests)
	}
}

func (s *sender) submit(ctx context.Context, requests chan<- *api.SubmitRequest) {
	for len(s.out) < maxBatchesOut && s.txsOut < maxTxsOut {
		batch := s.batch(s.now(), s.tally.hasRoom())
		if len(batch) == 0 {
			return
		}
		request := &api.SubmitRequest{ChainId: s.signingID[:], Transactions: make([][]byte, len(batch))}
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
	s.passedOn = s.passedOn || response.GetTryAnother()
	if response != nil && !s.moveOn && !s.wasPassedOn {
		s.failed = 0
	}
}

// resume starts the next round after a pause, and reports whether ctx is still live.
func (s *sender) resume(ctx context.Context) bool {
	pause := min(max(s.retryAfter, minPause), maxPause)
	if givenUp := s.rewind(); len(givenUp) > 0 {
		s.emit(ctx, GaveUp{At: s.now(), Requests: givenUp})
	}
	return clock.Sleep(ctx, pause)
}
