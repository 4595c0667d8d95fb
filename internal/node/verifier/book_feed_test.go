package verifier

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/node/verifier/history"
)

type sentBooks []*api.WatchBookResponse

func (s *sentBooks) Send(m *api.WatchBookResponse) error {
	*s = append(*s, m)
	return nil
}

func TestABookFeedNamesOnlyPositionsWhoseEndedOrdersItKnows(t *testing.T) { // READ-8
	synctest.Test(t, func(t *testing.T) {
		var sent sentBooks
		f := bookFeed{stream: &sent, goal: history.Position{Height: 9, Transactions: 30}, ended: new(exchange.Ended), held: map[level]uint64{}, sentAt: time.Now()}
		require.NoError(t, f.Send(&api.WatchBookResponse{Next: 10, Height: 3, Changes: []*api.LevelChange{{Price: 100, Lots: 7}, {Price: 99, Lots: 1}}}))
		require.NoError(t, f.Send(&api.WatchBookResponse{Next: 30, Height: 8, Changes: []*api.LevelChange{{Price: 100, Lots: 2}}}))
		require.Empty(t, sent)

		require.NoError(t, f.Send(&api.WatchBookResponse{Next: 30, Height: 9}))
		require.Len(t, sent, 1)
		require.ElementsMatch(t, []*api.LevelChange{{Price: 100, Lots: 2}, {Price: 99, Lots: 1}}, sent[0].Changes)
	})
}
