package keyindex

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
)

func TestKeysAreFoundInTheSortedPartAndAfterIt(t *testing.T) {
	// Keys repeat every 30,000 entries.
	keyOf := func(index uint64) (key [32]byte) {
		binary.LittleEndian.PutUint64(key[:], index%30_000)
		return key
	}
	var index Index
	find := func(accounts, from uint64, limit int, want ...uint64) {
		t.Helper()
		store := state.New()
		_, err := exchange.Open(store, workload.Setup(), func(yield func(exchange.OpeningAccount) bool) {
			for i := uint64(0); i < accounts && yield(exchange.OpeningAccount{PublicKey: keyOf(i)}); i++ {
				continue
			}
		})
		require.NoError(t, err)
		keys := index.find(func(read func(exchange.View)) { read(exchange.NewView(store)) }, [][32]byte{keyOf(5)}, from, limit)
		var got []uint64
		for _, key := range keys {
			got = append(got, key.Index)
		}
		if !slices.Equal(got, want) {
			t.Errorf("among %d keys, from %d: got %v, want %v", accounts, from, got, want)
		}
	}
	find(5, 0, 10)
	find(70_000, 0, 10, 5, 30_005, 60_005)
	find(100_000, 6, 10, 30_005, 60_005, 90_005)
	find(100_000, 0, 2, 5, 30_005)
	find(100_000, 1<<40, 2)
	if index.older != 70_000 {
		t.Errorf("%d are sorted", index.older)
	}
}
