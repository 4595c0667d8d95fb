package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
)

func TestABacklogStopsInboxItemsOnlyOnceTheReserveIsUsed(t *testing.T) { // R12
	c, item := new(Client), ledgerCall{kind: wallet.KindInbox}
	require.NoError(t, c.checkOpen(item, &api.LedgerGetCursorsResponse{Backlogged: true}))
	require.ErrorContains(t, c.checkOpen(item, &api.LedgerGetCursorsResponse{Backlogged: true, InboxBacklogged: true}), "until batch 1 is decided")
}
