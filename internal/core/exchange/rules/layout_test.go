package rules

import (
	"encoding/binary"
	"reflect"
	"testing"
	"unsafe"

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
		table{}, marketCell{}, keyringCell{}, keyNoteCell{}, recentCell{},
		terms{}, cancelCell{}, annexCell{}, indexCell{}, referenceCell{}, aliasRing{}, aliasCell{}, openerCell{},
		fork{}, restingCell{}, queueCell{}, spareCell{}, presenceCell{}, grantCell{}, sweepCell{},
		listed{}, assetCell{}, holdingCell{}, grantLink{}, allowanceCell{}, approvalCell{}, earmarkCell{}, headsCell{},
	} {
		if typ := reflect.TypeOf(value); typ.Size() != state.CellBytes || dense(typ) != state.CellBytes {
			t.Errorf("%v has %d bytes, %d of them named", typ, typ.Size(), dense(typ))
		}
	}
	if unsafe.Offsetof(referenceCell{}.use) != unsafe.Offsetof(earmarkCell{}.use) {
		t.Error("an earmark's second cell could pass for a first")
	}
	if binary.NativeEndian.Uint16([]byte{1, 0}) != 1 {
		t.Error("cells are little-endian, and this machine is not")
	}
	if state.Index(outboxRegion) != state.Outbox || regionShift != state.RegionBits {
		t.Error("the outbox is not where the ledger looks for it")
	}
}
