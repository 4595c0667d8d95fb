package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
)

// The validators that agree on one read may all be ahead of those that agree on the next.
func TestReadsOfTheLedgerNeverGoBack(t *testing.T) {
	node := newRestorable(t, goods.ID())
	c, heights := clientOf(t, node, node), []uint64{7, 6, 8}
	next := func(context.Context) (*api.LedgerGetAccountResponse, error) {
		answer := &api.LedgerGetAccountResponse{Height: heights[0]}
		heights = heights[1:]
		return answer, nil
	}
	for _, want := range []uint64{7, 8} {
		answer, err := readLedger(t.Context(), c, next)
		require.NoError(t, err)
		require.Equal(t, want, answer.Height)
	}
}
