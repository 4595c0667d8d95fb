package frame_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
)

func FuzzAnUpgradeHasOneSpelling(f *testing.F) {
	item := frame.UpgradeItem{TradesFrom: 7, DayBlocks: 1, ReferenceRoom: 1}
	f.Add(item.Append(nil))
	item.Changes = frame.Changes{NextNumber: 9, AddKeyFee: 1, Outbox: 1 << 63}
	whole := item.Append(nil)
	f.Add(whole)
	f.Add(whole[:len(whole)-1])
	f.Add(append(slices.Clone(whole), whole[len(whole)-9:]...))
	f.Fuzz(func(t *testing.T, data []byte) {
		if read := item; read.Decode(data) && !read.Bare {
			require.Equal(t, data, read.Append(nil))
		}
	})
}

func TestChangesKeepTheirTags(t *testing.T) {
	changes := frame.Changes{NextNumber: 1, OpenAccountFee: 2, AddKeyFee: 3, WithdrawalFee: 4, CrowdFee: 5, Keys: 6, Orders: 7, Outbox: 8}
	item := frame.UpgradeItem{DayBlocks: 1, ReferenceRoom: 1, Changes: changes}
	data := item.Append(nil)
	for change := range slices.Chunk(data[48:], 9) {
		require.Equal(t, change[0], change[1])
	}
	var read frame.UpgradeItem
	require.True(t, read.Decode(data))
	require.Equal(t, item, read)
	require.False(t, read.Decode(append(data, 200, 1, 0, 0, 0, 0, 0, 0, 0)), "an unknown tag")
}
