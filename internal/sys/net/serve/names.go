package serve

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// decodeJSON refuses a field that is unknown or repeated, which would answer another question than was meant.
// One that is left out is 0, since that is how protobuf's encoders write it.
func decodeJSON(data []byte, m proto.Message) error {
	err := protojson.Unmarshal(data, m)
	if err != nil {
		return fmt.Errorf("%.200s; %s", err.Error(), listFields(m.ProtoReflect().Descriptor()))
	}
	return nil
}

func listFields(message protoreflect.MessageDescriptor) string {
	names := make([]string, message.Fields().Len())
	for i := range names {
		names[i] = string(message.Fields().Get(i).Name())
	}
	if len(names) == 0 {
		return "the request has no fields"
	}
	return "the request's fields are " + strings.Join(names, ", ")
}

// getParameters are all that the Connect protocol puts in a URL.
var getParameters = []string{"message", "encoding", "base64", "compression", "connect"}

// strictQuery refuses a field that was put in the URL, where it would be passed over.
type strictQuery struct{}

func checkQuery(query url.Values, allowed []string) error {
	for name, values := range query {
		if !slices.Contains(allowed, name) || len(values) > 1 {
			return connect.NewError(connect.CodeInvalidArgument,
				fmt.Errorf("the URL's parameter %.40q is unknown or repeated; fields go in the body, or in a GET's one message parameter", name))
		}
	}
	return nil
}

func (strictQuery) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		var allowed []string
		if request.HTTPMethod() == http.MethodGet {
			allowed = getParameters
		}
		if err := checkQuery(request.Peer().Query, allowed); err != nil {
			return nil, err
		}
		return next(ctx, request)
	}
}

func (strictQuery) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		if err := checkQuery(conn.Peer().Query, nil); err != nil {
			return err
		}
		return next(ctx, conn)
	}
}

func (strictQuery) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
