package leave

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
)

// Each of these ends only once the roots are final, so a user with no operator must back them first.
func TestEveryPauseClosesTheInbox(t *testing.T) {
	type cursors = api.LedgerGetCursorsResponse
	for _, closed := range []*cursors{{Backlogged: true, InboxBacklogged: true}, {Height: 70, UpgradeHeight: 100}, {Height: 70, GameMoveHeight: 100}, {Height: 500, GameMoveHeight: 100}} {
		require.False(t, inboxOpen(closed, 30), closed)
	}
	require.True(t, inboxOpen(&cursors{Height: 69, UpgradeHeight: 100, GameMoveHeight: 100}, 30))
	require.True(t, inboxOpen(&cursors{Height: 500}, 30))
	require.True(t, inboxOpen(&cursors{Backlogged: true}, 30), "the inbox has a reserve")
}
