package serve

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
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

// subjects are the fields that say what a request is about. For each, 0 names a real one.
var subjects = []protoreflect.Name{"account", "market", "index", "number", "batch", "key", "sequence"}

// decodeJSON refuses a field that is unknown or repeated, or a null subject, which would answer another question than was meant.
// One that is left out is 0, since that is how protobuf's encoders write it.
func decodeJSON(data []byte, m proto.Message) error {
	err := protojson.Unmarshal(data, m)
	if err != nil {
		return fmt.Errorf("%.200s; %s", err.Error(), listFields(m.ProtoReflect().Descriptor()))
	} else if !bytes.Contains(data, []byte("null")) {
		return nil
	}
	return checkNulls(data, m.ProtoReflect().Descriptor())
}

// checkNulls looks at a valid message, and at those within it. A null subject is most likely a variable that was never set.
func checkNulls(data []byte, message protoreflect.MessageDescriptor) error {
	var given map[string]json.RawMessage
	err := json.Unmarshal(data, &given)
	for name, value := range given {
		field := cmp.Or(message.Fields().ByJSONName(name), message.Fields().ByTextName(name))
		switch {
		case field == nil:
		case field.Message() != nil && field.Cardinality() != protoreflect.Repeated:
			err = cmp.Or(err, checkNulls(value, field.Message()))
		case string(value) == "null" && !field.HasPresence() && slices.Contains(subjects, field.Name()):
			return fmt.Errorf("the field %q is null; give it a number", name)
		}
	}
	return err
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
