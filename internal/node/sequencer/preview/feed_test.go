package preview

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADoubtedFeedShowsOnlyEarlierRecordsAndThoseThatArePosted(t *testing.T) {
	var feed Feed
	feed.reset(1, 1, 0, 0)
	cursor, leave := feed.Open()
	defer leave()
	feed.Read(cursor)
	publish := func() { feed.publish(&Record{Ticket: feed.Next(), count: 1, weight: 1}) }
	shown := func() int {
		_, records := feed.Read(cursor)
		return len(records)
	}
	publish()
	feed.withhold(true, true)
	publish()
	require.Equal(t, 1, shown())
	require.Zero(t, shown())

	feed.vouch()
	publish()
	require.Equal(t, 1, shown())
	feed.withhold(false, false)
	require.Zero(t, shown())
	feed.withhold(false, true)
	require.Equal(t, 1, shown())
}
