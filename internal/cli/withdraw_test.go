package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
)

func TestAWithdrawalWithNoRecordIsNotSaidToLackABacker(t *testing.T) {
	const window = 300
	w := &api.GetWithdrawalResponse{State: api.PostedState_POSTED_STATE_POSTED}
	require.EqualValues(t, window, patienceFor(w, window))
	w.Partial = true
	require.Greater(t, patienceFor(w, window), uint64(window), "it stays posted for all of its root's window")
	require.Contains(t, withdrawalState(nil, w), "no verifier keeps its record")
}
