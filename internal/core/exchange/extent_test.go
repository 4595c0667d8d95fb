package exchange_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

func TestAFalseSnapshotCannotFillTheSkippedNumbers(t *testing.T) {
	x := open(t)
	for _, next := range []uint64{1<<28 - 1, 1<<30 - 1, 1<<31 - 1} { // each run lies across two pages
		x.change(frame.Changes{NextNumber: next})
		x.height += 1000
		x.expect(exchange.OK, 0, openAccount(), openAccount())
	}
	read := func(cells *state.Store) error {
		var snapshot bytes.Buffer
		require.NoError(t, cells.WriteSnapshot(&snapshot))
		_, err := state.ReadSnapshotWithin(&snapshot, 1<<exchange.HeadBits, func(head *state.Store) ([]state.Extent, error) {
			return exchange.NewView(head).Extents(), nil
		})
		return err
	}
	padded := x.host.State.Copy()
	require.NoError(t, read(padded))
	for page := range uint64(8) {
		padded.Set(x.AccountCells(1000 * (page + 1))[0], &state.Cell{1})
	}
	require.ErrorIs(t, read(padded), state.ErrSnapshot)
}
