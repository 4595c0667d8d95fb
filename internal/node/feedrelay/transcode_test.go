package feedrelay

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"pgregory.net/rapid"

	"github.com/tidewell/quayside/api"
)

var withDefaults = protojson.MarshalOptions{EmitDefaultValues: true}

func fill(t *rapid.T, m protoreflect.Message) {
	for i := range m.Descriptor().Fields().Len() {
		f := m.Descriptor().Fields().Get(i)
		if rapid.Bool().Draw(t, "absent") {
			continue
		}
		n := rapid.Uint64().Draw(t, "number")
		values := map[protoreflect.Kind]any{
			protoreflect.Uint64Kind: n, protoreflect.Int64Kind: int64(n), protoreflect.Uint32Kind: uint32(n), protoreflect.BoolKind: n%2 == 0,
			protoreflect.EnumKind: protoreflect.EnumNumber(n % 5), protoreflect.StringKind: rapid.String().Draw(t, "text"),
		}
		require.False(t, f.IsList() || f.Message() == nil && values[f.Kind()] == nil, "the transcoder must learn fields such as %s", f.FullName())
		if f.Message() != nil {
			fill(t, m.Mutable(f).Message())
		} else {
			m.Set(f, protoreflect.ValueOf(values[f.Kind()]))
		}
	}
}

func TestTheTranscoderAgreesWithProtojson(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		for _, m := range []proto.Message{new(api.Trade), new(api.OrderEvent), new(api.StatementLine), new(api.Ticker), new(api.Candle)} {
			fill(t, m.ProtoReflect())
			require.JSONEq(t, withDefaults.Format(m), string(transcoderOf(m).appendMessage(nil, m)))
		}
	})
}

func FuzzAnyEventsGiveJSONOrAnError(f *testing.F) {
	f.Add(paid(3, 5).Events)
	f.Add(happened([]*api.Trade{{Id: "1-0"}}, map[uint64]*api.AccountEvents{0: {OrderEvents: []*api.OrderEvent{{Kind: "filled"}}}}).Events)
	f.Fuzz(func(t *testing.T, events []byte) {
		var b block
		if b.add(events) != nil {
			return
		}
		for c := range b.channels(0, 1) {
			if message, _ := b.nthUpdate(c, "name", 0); message != nil {
				require.True(t, json.Valid(message), "%s", message)
			}
		}
	})
}

func FuzzAChannelHasOneName(f *testing.F) {
	f.Add("provisional/book/1/10/instant", "provisional/book/01/10/instant")
	f.Add("best/1", "book/1/1")
	f.Fuzz(func(t *testing.T, one, other string) {
		a, badA := parseChannel(one)
		b, badB := parseChannel(other)
		if badA == nil && badB == nil {
			require.Equal(t, one == other, a == b)
		}
	})
}

func BenchmarkEncodeEvent(b *testing.B) {
	event := encoded(&api.OrderEvent{Transaction: 81_234_567, Height: 1015, Account: 2_345_678, Market: 3, OrderId: 70_123,
		Side: api.OrderSide_ORDER_SIDE_SELL, Price: 2503, Lots: 12, Kind: "filled", TradeId: "81234567-0", TimeMs: 1_790_000_000_000})
	var text []byte
	b.Run("transcoder", func(b *testing.B) {
		for b.Loop() {
			text = lists[orders].append(text[:0], event)
		}
	})
	b.Run("protojson", func(b *testing.B) {
		for b.Loop() {
			var decoded api.OrderEvent
			_ = proto.Unmarshal(event, &decoded)
			text, _ = withDefaults.MarshalAppend(text[:0], &decoded)
		}
	})
}
