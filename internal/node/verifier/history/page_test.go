package history

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/lab/workload"
)

func FuzzVarintsAgreeWithTheStandardLibrary(f *testing.F) {
	for shift := range 64 {
		f.Add(uint64(1)<<shift, uint64(1)<<shift-1, uint64(0x9e3779b97f4a7c15)>>shift, uint8(shift%10))
	}
	f.Fuzz(func(t *testing.T, a, b, c uint64, after uint8) {
		data := append(binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(nil, a), b), c), make([]byte, after)...)
		read, skipped := cursor{data: data}, cursor{data: data}
		require.Equal(t, []uint64{a, b, c}, []uint64{read.uvarint(), read.uvarint(), read.uvarint()})
		skipped.skipVarints(3)
		require.Len(t, read.data, int(after))
		require.Len(t, skipped.data, int(after))
	})
}

func TestTradesAreCountedWithoutDecodingThem(t *testing.T) {
	records, _ := new(blockEncoder).pages(newSource(100, workload.Exchange).block(50))
	var whole, lean page
	var all uint32
	for i := range records {
		require.NoError(t, whole.decode(&records[i]))
		require.NoError(t, lean.decodeTransactions(&records[i]))
		for from := whole.first; from <= records[i].Next(); from++ {
			var want uint32
			for _, v := range whole.eventsFrom(from) {
				if v.Kind == exchange.Filled {
					want++
				}
			}
			require.Equal(t, want, lean.tradesFrom(from))
		}
		all += lean.tradesFrom(0)
	}
	require.Positive(t, all)
}
