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
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// subjects are the fields that say what a request is about. For each, 0 names a real one.
var subjects = []protoreflect.Name{"account", "market", "asset", "index", "number", "batch", "key", "sequence"}

// firstHint is the number from which a later release adds fields that a node may pass over with no harm.
const firstHint = 10_000

// decodeBinary refuses a field that is unknown or of another type, since the answer would be to another question than was meant.
func decodeBinary(data []byte, m proto.Message) error {
	if err := proto.Unmarshal(data, m); err != nil {
		return err
	}
	return checkKnown(m.ProtoReflect())
}

func checkKnown(m protoreflect.Message) (err error) {
	for rest := m.GetUnknown(); len(rest) > 0; {
		number, _, size := protowire.ConsumeField(rest)
		if number < firstHint && !m.Descriptor().ReservedRanges().Has(number) {
			return fmt.Errorf("field %d of %s is unknown to this node, or has another type; the node may need an upgrade", number, m.Descriptor().Name())
		}
		rest = rest[size:]
	}
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for i := 0; i < value.List().Len() && err == nil; i++ {
				err = checkKnown(value.List().Get(i).Message())
			}
		default:
			err = checkKnown(value.Message())
		}
		return err == nil
	})
	return err
}

// decodeJSON refuses a field that is unknown or repeated, or a null subject, which would answer another question than was meant.
// A codec sees no headers, so it leaves a subject that is missing among the message's unknown fields, for [checkSubject].
func decodeJSON(data []byte, m proto.Message) error {
	message := m.ProtoReflect()
	err := protojson.Unmarshal(data, m)
	if err != nil {
		return fmt.Errorf("%.200s; %s", err.Error(), listFields(message.Descriptor()))
	}
	if missing := missingSubject(data, message); missing != nil {
		message.SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, missing.Number(), protowire.VarintType), 0))
	}
	if !bytes.Contains(data, []byte("null")) {
		return nil
	}
	return checkNulls(data, message.Descriptor())
}

// missingSubject returns one that valid JSON leaves out, or the field that holds it.
func missingSubject(data []byte, m protoreflect.Message) protoreflect.FieldDescriptor {
	fields := m.Descriptor().Fields()
	given := func(field protoreflect.FieldDescriptor) json.RawMessage {
		var all map[string]json.RawMessage
		_ = json.Unmarshal(data, &all) // protojson has read it
		if text, ok := all[field.JSONName()]; ok {
			return text
		}
		return all[field.TextName()]
	}
	for _, name := range subjects {
		if field := fields.ByName(name); isLeftOut(m, field) && !needsNo(m, name) && given(field) == nil {
			return field
		}
	}
	if pair := fields.ByName("key_sequence"); pair != nil && m.Has(pair) && missingSubject(given(pair), m.Get(pair).Message()) != nil {
		return pair
	}
	return nil
}

// needsNo reports whether a request asks only for the rules' figures, or about all markets.
func needsNo(m protoreflect.Message, subject protoreflect.Name) bool {
	fields := m.Descriptor().Fields()
	references, all := fields.ByName("references"), fields.ByName("all_markets")
	return subject == "account" && references != nil && !m.Has(references) || subject == "market" && all != nil && m.Has(all)
}

// checkSubject refuses hand-written JSON that lacks one. A generated client leaves out every zero, and says that it is one.
func checkSubject(request any, peer connect.Peer, header http.Header) error {
	m := request.(proto.Message).ProtoReflect()
	number, _, _ := protowire.ConsumeTag(m.GetUnknown())
	field := m.Descriptor().Fields().ByNumber(number)
	if field == nil {
		return nil
	}
	m.SetUnknown(nil)
	if peer.Protocol != connect.ProtocolConnect || header.Get("Connect-Protocol-Version") != "" || peer.Query.Has("connect") {
		return nil
	}
	if field.Message() != nil {
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("a field of %q is missing; give each a number, even if that is 0", field.Name()))
	}
	return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("the field %q is missing; give it a number, even if that is 0", field.Name()))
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

// strictRequest refuses a field that was put in the URL, where it would be passed over, and a missing subject.
type strictRequest struct{}

func checkQuery(query url.Values, allowed []string) error {
	for name, values := range query {
		if !slices.Contains(allowed, name) || len(values) > 1 {
			return connect.NewError(connect.CodeInvalidArgument,
				fmt.Errorf("the URL's parameter %.40q is unknown or repeated; fields go in the body, or in a GET's one message parameter", name))
		}
	}
	return nil
}

func (strictRequest) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		var allowed []string
		if request.HTTPMethod() == http.MethodGet {
			allowed = getParameters
		}
		if err := cmp.Or(checkQuery(request.Peer().Query, allowed), checkSubject(request.Any(), request.Peer(), request.Header())); err != nil {
			return nil, err
		}
		return next(ctx, request)
	}
}

func (strictRequest) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		if err := checkQuery(conn.Peer().Query, nil); err != nil {
			return err
		}
		return next(ctx, strictStream{conn})
	}
}

type strictStream struct{ connect.StreamingHandlerConn }

func (s strictStream) Receive(request any) error {
	if err := s.StreamingHandlerConn.Receive(request); err != nil {
		return err
	}
	return checkSubject(request, s.Peer(), s.RequestHeader())
}

func (strictRequest) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
