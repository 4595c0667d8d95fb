package serve

import "google.golang.org/protobuf/reflect/protoreflect"

// numbering are the 32-bit fields of an answer that a program passes back in a request.
var numbering = []protoreflect.Name{"market", "asset", "id", "base", "quote"}

// withNumbers shows an encoder those fields even if they are 0, as if the schema called them optional.
// Other zeros stay out, since a program may take an amount of "0" for true.
type withNumbers struct{ protoreflect.Message }

func (m withNumbers) ProtoReflect() protoreflect.Message { return m }

func (m withNumbers) Range(yield func(protoreflect.FieldDescriptor, protoreflect.Value) bool) {
	for _, name := range numbering {
		field := m.Descriptor().Fields().ByName(name)
		if isLeftOut(m, field) && field.Kind() == protoreflect.Uint32Kind && !yield(field, m.Get(field)) {
			return
		}
	}
	m.Message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			value = protoreflect.ValueOfList(eachWithNumbers{value.List()})
		default:
			value = protoreflect.ValueOfMessage(withNumbers{value.Message()})
		}
		return yield(field, value)
	})
}

type eachWithNumbers struct{ protoreflect.List }

func (l eachWithNumbers) Get(i int) protoreflect.Value {
	return protoreflect.ValueOfMessage(withNumbers{l.List.Get(i).Message()})
}

// isLeftOut reports whether a field, which may be nil, is a number that an encoder leaves out for being 0.
func isLeftOut(m protoreflect.Message, field protoreflect.FieldDescriptor) bool {
	isNumber := field != nil && !field.IsList() && (field.Kind() == protoreflect.Uint32Kind || field.Kind() == protoreflect.Uint64Kind)
	return isNumber && !field.HasPresence() && !m.Has(field)
}
