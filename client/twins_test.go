package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api/apiconnect"
)

func TestTheNextEqualPaymentDoesNotGetTheIDOfOneThatWasRefused(t *testing.T) {
	ids, pay := map[string]bool{}, Transfer(1, 0, 5)
	for range 2 {
		node := &fakeSequencer{script: always(false)}
		s := signerOf(t, among(t, handler(apiconnect.NewSequencerServiceHandler(node))))
		s.toldEdition = 1
		sent, err := s.Send(t.Context(), pay)
		require.NoError(t, err)
		require.NoError(t, sent.Posted(t.Context()))
		require.Equal(t, s.IDAt(0, pay), sent.ID)
		node.want(t, pay)
		ids[sent.ID] = true
	}
	require.Len(t, ids, 2)
}
