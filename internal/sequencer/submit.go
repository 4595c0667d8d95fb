package sequencer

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
	"github.com/tidewell/quayside/internal/sequencer/intake"
	"github.com/tidewell/quayside/internal/sequencer/job"
)

const (
	// A stream stops reading while this much is unanswered.
	streamRequests = 256
	streamTxs      = 1 << 16
	// A request waits to be posted for the longer of these.
	postedWait       = 30 * time.Second
	postedWaitBlocks = 15
)

// service is the node's API.
type service struct{ *node }

// submission is a request that has been admitted.
type submission struct {
	*intake.Request
	began         time.Time
	waitForPosted bool
}

func (s service) admit(address string, request *api.SubmitRequest) (submission, error) {
	if !bytes.Equal(request.ChainId, s.chain[:]) {
		return submission{}, connect.NewError(connect.CodeFailedPrecondition,
			fmt.Errorf("the request is for chain %.20x, but this is chain %s; sign for this one, or use that chain's sequencers", request.ChainId, s.chain))
	}
	if count := len(request.Transactions); count == 0 || count > job.MaxTxs {
		return submission{}, connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("a request holds 1 to %d transactions, not %d", job.MaxTxs, count))
	}
	began := time.Now()
	return submission{s.gate.Admit(address, request.Transactions), began, request.WaitForPosted}, nil
}

func (s service) respond(ctx context.Context, sub submission) (*api.SubmitResponse, error) {
	select {
	case <-sub.Done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	s.metrics.answered(sub.Answers, time.Since(sub.began))
	if sub.waitForPosted {
		s.awaitPosted(ctx, sub)
	}
	return s.receipts(sub.Request), nil
}

func (s service) awaitPosted(ctx context.Context, sub submission) {
	var last uint64
	for _, answer := range sub.Answers {
		if answer.Verdict.HasTicket() {
			last = max(last, answer.Number)
		}
	}
	ctx, cancel := context.WithDeadline(ctx, sub.began.Add(max(postedWait, postedWaitBlocks*s.genesis.BlockTime())))
	defer cancel()
	for last > 0 && ctx.Err() == nil {
		marked := s.replica.Marked.Next()
		if log := s.replica.Log(); log.Posted().Ticket >= last {
			return
		}
		select {
		case <-marked:
		case <-ctx.Done():
		}
	}
}

func (s service) Submit(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	call, _ := connect.CallInfoForHandlerContext(ctx)
	sub, err := s.admit(call.Peer().Addr, request)
	if err != nil {
		return nil, err
	}
	request.Transactions = nil // so that a long wait does not keep them in memory
	return s.respond(ctx, sub)
}

func (s service) SubmitStream(ctx context.Context, stream *connect.BidiStream[api.SubmitRequest, api.SubmitResponse]) error {
	leave, err := enter(&s.streams, maxStreams, "streams")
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
		sent <- s.sendResponses(ctx, stream, admitted, room)
	}()
	err = s.receiveRequests(ctx, stream, admitted, room)
	close(admitted)
	if sendErr := <-sent; sendErr != nil {
		return sendErr
	}
	return err
}

type submitStream = connect.BidiStream[api.SubmitRequest, api.SubmitResponse]

func (s service) receiveRequests(ctx context.Context, stream *submitStream, admitted chan<- submission, room *semaphore.Weighted) error {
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
		sub, err := s.admit(stream.Peer().Addr, request)
		if err != nil {
			return err
		}
		admitted <- sub
	}
}

// streamWeight makes one semaphore keep both of a stream's limits.
func streamWeight(txs int) int64 { return int64(min(max(txs, streamTxs/streamRequests), job.MaxTxs)) }

func (s service) sendResponses(ctx context.Context, stream *submitStream, admitted <-chan submission, room *semaphore.Weighted) error {
	for sub := range admitted {
		response, err := s.respond(ctx, sub)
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

func (s service) NextSequence(ctx context.Context, request *api.NextSequenceRequest) (*api.NextSequenceResponse, error) {
	if count := len(request.Keys); count == 0 || count > job.MaxTxs {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("ask for 1 to %d keys, not %d", job.MaxTxs, count))
	}
	asked := s.gate.Ask(request.Keys)
	select {
	case <-asked.Done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	response := &api.NextSequenceResponse{Sequences: make([]uint64, len(request.Keys))}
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
