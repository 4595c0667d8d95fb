package serve

import (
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

// subjects are the fields that say what a request is about. For each, 0 names a real one, so leaving it out is no default.
var subjects = []protoreflect.Name{"account", "market", "index", "number", "batch", "key", "sequence"}

// decodeJSON refuses whatever would otherwise answer another question than was meant: a field that is unknown or
// repeated, and a subject that is left out. A binary request cannot tell a missing field from 0, and is not checked.
func decodeJSON(data []byte, m proto.Message) error {
	err := protojson.Unmarshal(data, m)
	if err != nil {
		return fmt.Errorf("%.200s; %s", err.Error(), listFields(m.ProtoReflect().Descriptor()))
	}
	return checkSubjects(data, m.ProtoReflect())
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

// checkSubjects looks at m, which was decoded from data, and at the messages within it.
func checkSubjects(data []byte, m protoreflect.Message) error {
	var given map[string]json.RawMessage
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		nested := field.Message() != nil && field.Cardinality() != protoreflect.Repeated && m.Has(field)
		zero := !m.Has(field) && !field.HasPresence() && slices.Contains(subjects, field.Name())
		if !nested && !zero {
			continue
		}
		if given == nil {
			if err := json.Unmarshal(data, &given); err != nil {
				return err
			}
		}
		value, found := given[string(field.Name())]
		if !found {
			value, found = given[field.JSONName()]
		}
		if !found || string(value) == "null" {
			return fmt.Errorf("the field %q is missing; state it even if it is 0", field.Name())
		} else if !nested {
			continue
		}
		if err := checkSubjects(value, m.Get(field).Message()); err != nil {
			return err
		}
	}
	return nil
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
