package history

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/sys/disk"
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

// pageOf returns a page of one transaction, whose body is empty.
func pageOf(outcomes []byte, events ...exchange.Event) *segmentlog.Record {
	tx := append([]byte{byte(frame.Listing) | byte(api.Effect_EFFECT_APPLIED)<<4, 0, 0, byte(len(outcomes))}, outcomes...)
	payload := append([]byte{0, 0, byte(len(tx))}, tx...)
	for i := range events {
		payload = appendEvent(payload, 0, &events[i])
	}
	return &segmentlog.Record{Kind: pageRecord, Count: 1, Payload: payload}
}

func TestAPageIsRefusedUnlessItsEventsHaveTheirPlaces(t *testing.T) { // FZ1
	var p page
	require.NoError(t, p.decode(pageOf([]byte{0, 0}, exchange.Event{Kind: exchange.Withdrew, Op: 1})))
	readAll(t, &p)
	require.ErrorIs(t, p.decode(pageOf([]byte{0, 0}, exchange.Event{Kind: exchange.Withdrew, Op: 2})), disk.ErrDamaged)

	records, _ := new(blockEncoder).pages(newSource(10, workload.Transfers).block(1))
	records[0].Payload = appendEvent(records[0].Payload, 0, &exchange.Event{Kind: exchange.Credited})
	require.ErrorIs(t, p.decode(&records[0]), disk.ErrDamaged, "the first transaction's event comes last")
}

func TestAStatementRefusesAnAssetThatTheStateLacks(t *testing.T) { // FZ1
	store, s := open(t, 1<<30), newSource(10, workload.Transfers)
	b := s.block(1)
	moved := &b.Results.Events[0]
	moved.Asset = 1000
	add(t, store, b)
	_, err := store.View().Statement(Holdings{Account: moved.Account, At: s.at.Transactions, Amounts: make([]uint64, 64)}, 0, 1000)
	require.ErrorIs(t, err, disk.ErrDamaged)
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
