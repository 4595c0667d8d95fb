package reads

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"
)

// A client that is told invalid_argument, failed_precondition or not_found asks no other node. But a node that is stale
// may say so only because it lacks a block. So every error leaves through [Service.qualify], unless it is known to be [lasting].

// lasting is the cause of a refusal that no later block would change.
type lasting struct{ error }

func (l lasting) Unwrap() error { return l.error }

func refuse(code connect.Code, format string, args ...any) error {
	return connect.NewError(code, fmt.Errorf(format, args...))
}

func refuseForGood(code connect.Code, format string, args ...any) error {
	return connect.NewError(code, lasting{fmt.Errorf(format, args...)})
}

// malformed refuses a request that is wrong whatever the chain holds.
func malformed(format string, args ...any) error {
	return refuseForGood(connect.CodeInvalidArgument, format, args...)
}

// forGood marks another package's refusal as lasting.
func forGood(err error) error {
	if refusal, ok := errors.AsType[*connect.Error](err); ok {
		return connect.NewError(refusal.Code(), lasting{refusal.Unwrap()})
	}
	return err
}

// notFound is an answer too, so it also says if it is stale.
func (s *Service) notFound(height uint64, format string, args ...any) error {
	fresh, text := s.Contact.Freshness(height), fmt.Sprintf(format, args...)
	if fresh.Stale {
		text += "; this answer is stale: " + fresh.Reason
	}
	refusal := connect.NewError(connect.CodeNotFound, errors.New(text))
	if detail, err := connect.NewErrorDetail(fresh); err == nil {
		refusal.AddDetail(detail)
	}
	return refusal
}

// qualify returns what to send for the error of a call that began when the head was at a height.
func (s *Service) qualify(err error, height uint64) error {
	refusal, coded := errors.AsType[*connect.Error](err)
	if _, lasts := errors.AsType[lasting](err); lasts || !coded {
		return err
	}
	switch code := refusal.Code(); {
	case code == connect.CodeNotFound && len(refusal.Details()) == 0:
		return s.notFound(height, "%s", refusal.Message())
	case code == connect.CodeInvalidArgument, code == connect.CodeFailedPrecondition:
		if fresh := s.Contact.Freshness(height); fresh.Stale {
			return refuse(connect.CodeUnavailable, "%s; but this node is stale: %s; retry, or ask another verifier", refusal.Message(), fresh.Reason)
		}
	}
	return err
}

// qualifier is the interceptor for [Service.qualify].
type qualifier struct{ service *Service }

func (q qualifier) height() uint64 {
	if h := q.service.Head.Get(); h != nil {
		return h.Height
	}
	return 0
}

func (q qualifier) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		height := q.height()
		response, err := next(ctx, request)
		return response, q.service.qualify(err, height)
	}
}

func (qualifier) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (q qualifier) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		height := q.height()
		return q.service.qualify(next(ctx, feedRequest{conn}), height)
	}
}

// feedRequest is needed since a feed's request, unlike any other, is decoded inside the interceptors.
type feedRequest struct{ connect.StreamingHandlerConn }

func (r feedRequest) Receive(message any) error {
	return forGood(r.StreamingHandlerConn.Receive(message))
}
