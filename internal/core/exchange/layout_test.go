package exchange

import (
	"encoding/binary"
	"reflect"
	"testing"

	"github.com/tidewell/quayside/internal/core/state"
)

// dense returns a type's size without any padding that the compiler adds.
func dense(t reflect.Type) uintptr {
	switch t.Kind() {
	case reflect.Struct:
		var size uintptr
		for field := range t.Fields() {
			size += dense(field.Type)
		}
		return size
	case reflect.Array:
		return uintptr(t.Len()) * dense(t.Elem())
	default:
		return t.Size()
	}
}

func TestEveryCellIsExactly64NamedBytes(t *testing.T) {
	for _, value := range []any{
		counters{}, params{}, totals{}, keyCell{}, accountCell{}, walletCell{},
		table{}, marketCell{}, levelCell{}, orderCell{}, freeCell{},
		terms{}, annexCell{}, indexCell{}, referenceCell{}, openerCell{},
		fork{}, restingCell{}, queueCell{}, spareCell{}, presenceCell{}, moveCell{},
	} {
		if typ := reflect.TypeOf(value); typ.Size() != state.CellBytes || dense(typ) != state.CellBytes {
			t.Errorf("%v has %d bytes, %d of them named", typ, typ.Size(), dense(typ))
		}
	}
	if binary.NativeEndian.Uint16([]byte{1, 0}) != 1 {
		t.Error("cells are little-endian, and this machine is not")
	}
	if state.Index(outboxRegion) != state.Outbox || regionShift != state.RegionBits {
		t.Error("the outbox is not where the ledger looks for it")
	}
}

func TestEveryOutcomeHasItsOwnName(t *testing.T) {
	seen := map[string]bool{"": true}
	for outcome := range Outcomes {
		if seen[outcomeNames[outcome]] {
			t.Errorf("outcome %d is named %q", outcome, outcomeNames[outcome])
		}
		seen[outcome.String()] = true
	}
}

// MoveCell is empty unless a move is under way.
const MoveCell = state.Index(moveIndex)

// BookCells returns how many order and book cells have ever been used, and how many are in use.
func (v View) BookCells() (used, live int) {
	c := v.counters()
	for region, p := range map[uint64]pool{orderRegion: c.orders, bookRegion: c.book} {
		used, live = used+int(p.last), live+int(p.last)
		for at := p.free; at != 0; at = read[freeCell](v, at.in(region)).next {
			live--
		}
	}
	for number := range uint8(len(v.Setup().Markets)) {
		m := read[marketCell](v, marketsStart+uint64(number))
		used, live = used+int(m.pooled), live+int(m.pooled)
		for at, listed := m.spare, int(m.spares); at != 0; listed = len(spareCell{}.cells) {
			live -= 1 + listed
			at = read[spareCell](v, at.in(marketBase(number))).next
		}
	}
	return used, live
}
