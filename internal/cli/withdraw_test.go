package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
)

func TestAWithdrawalWithNoRecordIsNotSaidToLackABacker(t *testing.T) {
	const window = 300
	w := &api.GetWithdrawalResponse{State: api.PostedState_POSTED_STATE_POSTED}
	require.EqualValues(t, window, patienceFor(w, window))
	w.Partial = true
	require.Greater(t, patienceFor(w, window), uint64(window), "it stays posted for all of its root's window")
	require.Contains(t, withdrawalState(nil, w), "no verifier keeps its record")
}

func TestAWithdrawalIsNotSaidToStandAfterARestore(t *testing.T) { // CL152
	require.ErrorContains(t, stillPending(nil, 7, client.ErrRestored), "may have been lost")
}
