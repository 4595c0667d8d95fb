package front

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/sequencer/intake"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/sys/net/pass"
)

const (
	// A stream stops reading while this much is unanswered.
	streamRequests = 256
	streamTxs      = 1 << 18 // over half a second of the heaviest sender that a gateway can check
	// A request waits to be posted for the longer of these.
	postedWait       = 30 * time.Second
	postedWaitBlocks = 15
)

// submission is a request that has been admitted.
type submission struct {
	*intake.Request
	address       string
	began         time.Time
	due           time.Time // by the gate's clock
	waitForPosted bool
}

func (d *Desk) admit(address, shown string, request *api.SubmitRequest) (submission, error) {
	if !bytes.Equal(request.ChainId, d.signingID[:]) {
		return submission{}, connect.NewError(connect.CodeFailedPrecondition,
			fmt.Errorf("the request is signed for %.20x, but this chain's signing id is %s: it is for another chain, or from before a restore of this one", request.ChainId, d.signingID))
	}
	if count := len(request.Transactions); count == 0 || count > job.MaxTxs {
		return submission{}, connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("a request holds 1 to %d transactions, not %d", job.MaxTxs, count))
	}
	d.submissions.Add(1)
	began := time.Now()
	due := d.gate.Clock.Given(began).Add(job.AnswerWithin)
	return submission{d.gate.Admit(address, shown, request.Transactions), address, began, due, request.WaitForPosted}, nil
}

// done waits for a request's answers, but not past the time by which its sender is owed one.
func (d *Desk) done(ctx context.Context, request *intake.Request, deadline time.Time) bool {
	select {
	case <-request.Done:
		return true
	default:
	}
	select {
	case <-request.Done:
		return true
	case <-d.gate.Clock.Alarm(deadline):
	case <-ctx.Done():
	}
	request.Abandon()
	return false
}

func (d *Desk) respond(ctx context.Context, sub submission) (*api.SubmitResponse, error) {
	if !d.done(ctx, sub.Request, sub.due) {
		d.metrics.answered(make([]job.Answer, len(sub.Answers)), time.Since(sub.began))
		return unknown(len(sub.Answers)), ctx.Err()
	}
	d.metrics.answered(sub.Answers, time.Since(sub.began))
	if sub.waitForPosted {
		d.awaitPosted(ctx, sub)
	}
	response := d.receipts(sub.Request)
	response.TryAnother = d.gate.Spread.Served(sub.address, len(sub.Answers))
	if response.TryAnother {
		d.metrics.passedOn.Inc()
	}
	return response, nil
}

func (d *Desk) awaitPosted(ctx context.Context, sub submission) {
	var last uint64
	for _, answer := range sub.Answers {
		if answer.Verdict.HasTicket() {
			last = max(last, answer.Number)
		}
	}
	ctx, cancel := context.WithDeadline(ctx, sub.began.Add(max(postedWait, postedWaitBlocks*d.blockTime)))
	defer cancel()
	for last > 0 && ctx.Err() == nil && !d.node.Leaderless() {
		marked := d.node.Marked()
		if log, _ := d.node.Log(); log.Posted().Ticket >= last {
			return
		}
		select {
		case <-marked:
		case <-time.After(Heartbeat):
		case <-d.stopping.Done():
			return
		case <-ctx.Done():
		}
	}
}

// Submit implements the service.
func (d *Desk) Submit(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	call, _ := connect.CallInfoForHandlerContext(ctx)
	sub, err := d.admit(call.Peer().Addr, call.RequestHeader().Get(pass.Header), request)
	if err != nil {
		return nil, err
	}
	request.Transactions = nil // so that a long wait does not keep them in memory
	response, err := d.respond(ctx, sub)
	if err == nil {
		d.slowCrowd(ctx, sub, response)
	}
	return response, err
}

// SubmitStream implements the service.
func (d *Desk) SubmitStream(ctx context.Context, stream *connect.BidiStream[api.SubmitRequest, api.SubmitResponse]) error {
	leave, err := d.streams.Take(ctx)
	if err != nil {
		return err
	}
	defer leave()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	admitted, room := make(chan submission, streamRequests), semaphore.NewWeighted(streamTxs)
	sent := make(chan error, 1)
	go func() {
		defer cancel()
		sent <- d.sendResponses(ctx, stream, admitted, room)
	}()
	err = d.receiveRequests(ctx, stream, admitted, room)
	close(admitted)
	if sendErr := <-sent; sendErr != nil {
		for sub := range admitted {
			sub.Abandon()
		}
		return sendErr
	}
	return err
}

type submitStream = connect.BidiStream[api.SubmitRequest, api.SubmitResponse]

func (d *Desk) receiveRequests(ctx context.Context, stream *submitStream, admitted chan<- submission, room *semaphore.Weighted) error {
	for {
		request, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := room.Acquire(ctx, streamWeight(len(request.Transactions))); err != nil {
			return err
		}
		sub, err := d.admit(stream.Peer().Addr, stream.RequestHeader().Get(pass.Header), request)
		if err != nil {
			return err
		}
		admitted <- sub
		d.gate.Follow(ctx, sub.Request)
	}
}

// streamWeight makes one semaphore keep both of a stream's limits.
func streamWeight(txs int) int64 { return int64(min(max(txs, streamTxs/streamRequests), job.MaxTxs)) }

func (d *Desk) sendResponses(ctx context.Context, stream *submitStream, admitted <-chan submission, room *semaphore.Weighted) error {
	for sub := range admitted {
		response, err := d.respond(ctx, sub)
		if err == nil {
			err = stream.Send(response)
		}
		if err != nil {
			return err
		}
		room.Release(streamWeight(len(sub.Answers)))
	}
	return nil
}

// NextSequence implements the service.
func (d *Desk) NextSequence(ctx context.Context, request *api.NextSequenceRequest) (*api.NextSequenceResponse, error) {
	if count := len(request.Keys); count == 0 || count > job.MaxTxs {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("ask for 1 to %d keys, not %d", job.MaxTxs, count))
	}
	call, _ := connect.CallInfoForHandlerContext(ctx)
	asked := d.gate.Ask(call.Peer().Addr, request.Keys)
	if !d.done(ctx, asked, d.gate.Clock.Now().Add(job.AnswerWithin)) {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New(refusals[job.NoLeader].Message))
	}
	response := &api.NextSequenceResponse{SigningId: d.signingID[:], Sequences: make([]uint64, len(request.Keys))}
	var current bool
	if response.LedgerHeight, response.RulesEdition, current = d.node.Head(); !current {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New(refusals[job.CatchingUp].Message))
	}
	for i, answer := range asked.Answers {
		switch answer.Verdict {
		case job.Next:
			response.Sequences[i] = answer.Number
		case job.UnknownKey:
			return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("key %d: %s", request.Keys[i], refusals[job.UnknownKey].Message))
		default:
			return nil, connect.NewError(connect.CodeUnavailable, errors.New(refusals[answer.Verdict].GetMessage()))
		}
	}
	return response, nil
}
