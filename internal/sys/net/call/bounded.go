package call

import (
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// maxParts bounds the messages within one. An empty one takes two bytes to send and
// up to 300 to hold. The longest honest answer is a book of 200,000 levels.
const maxParts = 1 << 19

// Bounded refuses an answer of over maxBytes, or one that would swell as it is
// decoded. It asks for no compression, by which a small one could grow too.
func Bounded(maxBytes int) connect.ClientOption {
	return connect.WithClientOptions(
		connect.WithReadMaxBytes(maxBytes), connect.WithAcceptCompression("gzip", nil, nil), connect.WithCodec(countingCodec{}),
		connect.WithInterceptors(ownFaults{}))
}

type countingCodec struct{}

func (countingCodec) Name() string { return "proto" }

func (countingCodec) Marshal(message any) ([]byte, error) {
	return proto.Marshal(message.(proto.Message))
}

func (countingCodec) Unmarshal(data []byte, into any) error {
	message := into.(proto.Message)
	if len(data) > 2*maxParts && parts(message.ProtoReflect().Descriptor(), data) > maxParts {
		return fmt.Errorf("the answer has over %d parts", maxParts)
	}
	return proto.Unmarshal(data, message)
}

// parts counts the messages in data, up to the first fault, which decoding then reports.
func parts(of protoreflect.MessageDescriptor, data []byte) (count int) {
	for len(data) > 0 {
		number, kind, size := protowire.ConsumeField(data)
		if size < 0 {
			break
		}
		if field := of.Fields().ByNumber(number); field != nil && field.Message() != nil && kind == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(data)
			inner, _ := protowire.ConsumeBytes(data[tagSize:])
			count += 1 + parts(field.Message(), inner)
		}
		data = data[size:]
	}
	return count
}
