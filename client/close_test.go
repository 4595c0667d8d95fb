package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
)

func TestACloseThatStopsInALaterRoundIsNotCalledUntaken(t *testing.T) { // CL152
	_, err := closeInRounds([]uint16{3}, func(markets []uint16, repeats int) (*api.Transaction, []uint16, error) {
		if repeats > 1 {
			return nil, nil, notTaken(context.Canceled)
		}
		return nil, markets, nil
	})
	require.ErrorIs(t, err, ErrUnknown)
	require.NotErrorIs(t, err, ErrNotTaken)
}
