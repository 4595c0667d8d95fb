package keyindex

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

func TestKeysAreFoundInTheSortedPartAndAfterIt(t *testing.T) {
	// Keys repeat every 30,000 entries.
	keyOf := func(index uint64) (key [32]byte) {
		binary.LittleEndian.PutUint64(key[:], 1+index%30_000) // zeros in account 0 are no key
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
		keys := index.find(func(read func(exchange.View)) { read(exchange.NewView(store)) }, keyOf(5), from, limit)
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
	if index.sorted != 70_000 {
		t.Errorf("%d are sorted", index.sorted)
	}
}

func TestSkippedIndexesTakeNoEntries(t *testing.T) { // ER81
	keyOf := func(n uint64) [32]byte { return keyfile.Public(seeded.PrivateKey(1, n)) }
	store, owner := state.New(), keyOf(0)
	_, err := exchange.Open(store, workload.Setup(), slices.Values([]exchange.OpeningAccount{{PublicKey: owner}}))
	require.NoError(t, err)
	host, read := exchange.NewHost(store), func(use func(exchange.View)) { use(exchange.NewView(store)) }
	var index Index
	for _, next := range []uint64{1000, 1 << 22} {
		skip := frame.UpgradeItem{Image: machine.ImageHash(), DayBlocks: 10, ReferenceRoom: 10, NextNumber: next}
		opening := frame.DepositItem{Account: frame.NewAccount, PublicKey: keyOf(next), Amount: 1}
		host.Apply(frame.Placed{Kind: frame.Upgrade, Bytes: skip.Append(nil)}, true)
		require.Len(t, index.find(read, owner, 0, 10), 1)
		host.Apply(frame.Placed{Kind: frame.Deposit, Bytes: opening.Append(nil)}, true)
		found := index.find(read, opening.PublicKey, 0, 10)
		require.Len(t, found, 1)
		require.Equal(t, next, found[0].Index)
	}
	entries := len(index.entries)
	require.Equal(t, 3, entries)
}
