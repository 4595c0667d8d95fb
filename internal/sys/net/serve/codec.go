package serve

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// maxFields is well over what any request may list. Without it, two bytes of a
// request could be an empty element of a list, which takes dozens when decoded.
const maxFields = 1 << 14

var errTooManyFields = fmt.Errorf("the request has over %d fields and elements of lists; send fewer at a time", maxFields)

// HandlerOptions refuses requests over maxRequestBytes, and those that would grow
// far past their size when they are decoded. So it also turns compression off,
// which loses little: messages are mostly hashes and signatures.
func HandlerOptions(maxRequestBytes int) connect.HandlerOption {
	return connect.WithHandlerOptions(connect.WithReadMaxBytes(maxRequestBytes), connect.WithCompression("gzip", nil, nil), connect.WithInterceptors(strictRequest{}),
		connect.WithCodec(binaryCodec{}), connect.WithCodec(jsonCodec("json")), connect.WithCodec(jsonCodec("json; charset=utf-8")))
}

// Encoded is a message that a stream's connection sends as it is.
type Encoded []byte

// Encode does the part of sending a message that waits for no client.
func Encode(conn connect.StreamingHandlerConn, m any) (Encoded, error) {
	if strings.Contains(strings.ToLower(conn.RequestHeader().Get("Content-Type")), "+json") {
		return jsonCodec("json").Marshal(m)
	}
	return binaryCodec{}.Marshal(m)
}

type binaryCodec struct{}

func (binaryCodec) Name() string                    { return "proto" }
func (c binaryCodec) Marshal(m any) ([]byte, error) { return c.MarshalAppend(nil, m) }

func (binaryCodec) MarshalAppend(dst []byte, m any) ([]byte, error) {
	if encoded, ok := m.(Encoded); ok {
		return append(dst, encoded...), nil
	}
	return proto.MarshalOptions{}.MarshalAppend(dst, m.(proto.Message))
}

// Unmarshal counts only the top level, since no request nests a list.
func (binaryCodec) Unmarshal(data []byte, m any) error {
	for rest, fields := data, 0; len(rest) > 0; fields++ {
		_, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			return protowire.ParseError(size)
		} else if fields == maxFields {
			return errTooManyFields
		}
		rest = rest[size:]
	}
	return decodeBinary(data, m.(proto.Message))
}

type jsonCodec string

func (c jsonCodec) Name() string { return string(c) }

func (jsonCodec) Marshal(m any) ([]byte, error) {
	if encoded, ok := m.(Encoded); ok {
		return encoded, nil
	}
	return protojson.MarshalOptions{AllowPartial: true}.Marshal(withNumbers{m.(proto.Message).ProtoReflect()}) // no field is required
}

func (jsonCodec) Unmarshal(data []byte, m any) error {
	if len(data) == 0 {
		return errors.New("the body is empty; send a JSON object, such as {}")
	} else if bytes.Count(data, []byte(",")) >= maxFields {
		return errTooManyFields
	}
	return decodeJSON(data, m.(proto.Message))
}
