package ladder

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestABookFollowsItsChangesAndACopyFollowsItsTop(t *testing.T) {
	changes := rapid.SliceOf(rapid.Custom(func(t *rapid.T) Level {
		return Level{rapid.Uint64Range(1, 12).Draw(t, "price"), rapid.Uint64Range(0, 2).Draw(t, "lots")}
	}))
	model := func(side map[uint64]Level, changes []Level, order func(a, b Level) int) []Level {
		for _, change := range changes {
			side[change.Price] = change
		}
		maps.DeleteFunc(side, func(_ uint64, l Level) bool { return l.Lots == 0 })
		return slices.SortedFunc(maps.Values(side), order)
	}
	same := func(a, b Book) bool { return slices.Equal(a.Bids, b.Bids) && slices.Equal(a.Asks, b.Asks) }
	rapid.Check(t, func(t *rapid.T) {
		var book, copied Book
		bids, asks := map[uint64]Level{}, map[uint64]Level{}
		for range 8 {
			step := Book{changes.Draw(t, "bids"), changes.Draw(t, "asks")}
			want := Book{model(bids, step.Bids, bidOrder), model(asks, step.Asks, askOrder)}
			book.Apply(step)
			require.True(t, same(want, book), "want %v, got %v", want, book)

			update := book.Top(3).Since(copied)
			require.Equal(t, same(copied, book.Top(3)), update.Empty())
			copied.Apply(update)
			require.True(t, same(book.Top(3), copied), "want %v, got %v", book.Top(3), copied)
		}
	})
}

func TestTheChecksumIsThatOfTheProtocolsExample(t *testing.T) {
	require.EqualValues(t, 1011046039, Book{Bids: []Level{{2499, 10}, {2498, 7}}, Asks: []Level{{2501, 3}}}.Checksum())
	require.NotEqual(t, Book{Bids: []Level{{5, 1}}}.Checksum(), Book{Asks: []Level{{5, 1}}}.Checksum())
}
