package budget

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// structExpansion is about how much more memory a list of small messages takes than its binary form.
const structExpansion = 8

// Answers returns an interceptor that charges each large answer or message to its client as soon as it is made,
// and has it encoded in a turn. JSON takes longer than most reads do. A handler must not send while it has one of these turns.
func (t *Turns) Answers() connect.Interceptor { return answers{t} }

type answers struct{ turns *Turns }

func (a answers) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if err == nil {
			_, err = a.prepare(ctx, response.Any()) // the call's end gives it all back
		}
		if err != nil {
			return nil, err
		}
		return response, nil
	}
}

func (answers) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (a answers) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return next(ctx, answeringStream{conn, a, ctx})
	}
}

type answeringStream struct {
	connect.StreamingHandlerConn
	answers
	ctx context.Context
}

func (s answeringStream) Send(message any) error {
	sent, err := s.prepare(s.ctx, message)
	defer sent()
	if err != nil {
		return err
	}
	return s.StreamingHandlerConn.Send(message)
}

// prepare charges for a message, and takes a turn that lasts until the call next writes. Sent gives both back.
func (a answers) prepare(ctx context.Context, message any) (sent func(), err error) {
	bytes := structuredBytes(message.(proto.Message))
	if bytes <= callBytes {
		return func() {}, nil
	}
	k, cost := ctx.Value(callKey{}).(*call), int64(bytes)*structExpansion
	sent = func() {
		k.endTurn()
		k.locked(func() { _ = k.charge(-cost) })
	}
	k.locked(func() { err = k.charge(cost) })
	if err != nil {
		return sent, err
	}
	k.turn, err = a.turns.Take(ctx)
	return sent, err
}

// structuredBytes is a message's size. If it is large, its own bytes and text are left out, since those are only copied.
func structuredBytes(m proto.Message) int {
	size := proto.Size(m)
	if size <= callBytes {
		return size
	}
	for field, value := range m.ProtoReflect().Range {
		switch {
		case field.IsList():
		case field.Kind() == protoreflect.BytesKind:
			size -= len(value.Bytes())
		case field.Kind() == protoreflect.StringKind:
			size -= len(value.String())
		}
	}
	return size
}
