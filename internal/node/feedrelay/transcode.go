package feedrelay

import (
	"iter"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// wireField is one field of an encoded message.
type wireField struct {
	number protowire.Number
	varint uint64
	bytes  []byte
	at     int // where its value starts, after the tag
}

// wireFields yields the fields of a message. If that is malformed, the last has the number 0.
func wireFields(message []byte) iter.Seq[wireField] {
	return func(yield func(wireField) bool) {
		for at := 0; at < len(message); {
			number, kind, n := protowire.ConsumeTag(message[at:])
			f := wireField{number: number, at: at + n}
			switch {
			case n < 0:
			case kind == protowire.VarintType:
				f.varint, n = protowire.ConsumeVarint(message[f.at:])
			case kind == protowire.BytesType:
				f.bytes, n = protowire.ConsumeBytes(message[f.at:])
			default:
				n = protowire.ConsumeFieldValue(number, kind, message[f.at:])
			}
			if n < 0 {
				f = wireField{}
			}
			if !yield(f) || n < 0 {
				return
			}
			at = f.at + n
		}
	}
}

// transcoder turns a message that has no lists from its binary form into the JSON that protojson would
// give it with default values. It skips the decoding, and so takes a tenth of the time.
type transcoder []jsonField

type jsonField struct {
	number   protowire.Number
	kind     protoreflect.Kind
	key      string
	optional bool
	names    map[uint64]string // of an enum's values
	nested   transcoder
}

// maxFieldNumber is above any in a message that is transcoded.
const maxFieldNumber = 32

func newTranscoder(of protoreflect.MessageDescriptor) (t transcoder) {
	for i := range of.Fields().Len() {
		f := of.Fields().Get(i)
		field := jsonField{f.Number(), f.Kind(), `"` + f.JSONName() + `":`, f.HasPresence(), map[uint64]string{}, nil}
		if f.Message() != nil {
			field.nested = newTranscoder(f.Message())
		}
		for j := 0; f.Enum() != nil && j < f.Enum().Values().Len(); j++ {
			value := f.Enum().Values().Get(j)
			field.names[uint64(value.Number())] = string(value.Name())
		}
		t = append(t, field)
	}
	return t
}

func (t transcoder) appendMessage(to []byte, m proto.Message) []byte {
	encoded, _ := proto.Marshal(m) // it has just been decoded
	return t.append(to, encoded)
}

func (t transcoder) append(to, message []byte) []byte {
	var values [maxFieldNumber]wireField
	for f := range wireFields(message) {
		if f.number < maxFieldNumber {
			values[f.number] = f
		}
	}
	before := byte('{')
	for i := range t {
		field := &t[i]
		value := &values[field.number]
		if value.number != 0 || !field.optional {
			to = field.append(append(append(to, before), field.key...), value)
			before = ','
		}
	}
	return append(to, '}')
}

func (f *jsonField) append(to []byte, value *wireField) []byte {
	switch f.kind {
	case protoreflect.MessageKind:
		return f.nested.append(to, value.bytes)
	case protoreflect.StringKind:
		return appendText(to, value.bytes)
	case protoreflect.BoolKind:
		return strconv.AppendBool(to, value.varint != 0)
	case protoreflect.Uint64Kind:
		return appendLong(to, value.varint)
	case protoreflect.Int64Kind:
		return append(strconv.AppendInt(append(to, '"'), int64(value.varint), 10), '"')
	default:
		if name, known := f.names[value.varint]; known {
			return appendText(to, name)
		}
		return strconv.AppendInt(to, int64(value.varint), 10)
	}
}
