package ledgerclient_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ledgerclient/storytest"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestOnlyAPresentValidatorsLatestAdvertCounts(t *testing.T) {
	s := storytest.New(t, storyGenesis())
	s.Grow(2)
	up := reader(t, s)
	advert := func(key int, address string, date int64) ledgerclient.Advert {
		return ledgerclient.NewAdvert(storytest.Keys[key], s.Genesis.ID(), address, time.UnixMilli(date))
	}
	latest, altered := advert(0, "https://b.invalid:1", 2), advert(1, "a.invalid:1", 1)
	altered.Address = "c.invalid:1"
	up.Meet(advert(0, "a.invalid:1", 1), latest, advert(0, "a.invalid:1", 1), altered, advert(9, "a.invalid:1", 1),
		ledgerclient.NewAdvert(storytest.Keys[2], frame.ChainID{1}, "a.invalid:1", time.UnixMilli(1)))
	for _, address := range []string{"", "a.invalid/path", "a.invalid?", "a.invalid#", "user@a.invalid", "ftp://a.invalid"} {
		up.Meet(advert(3, address, 1))
	}
	require.Equal(t, []ledgerclient.Advert{latest}, up.Adverts())

	s.ReplaceAll()
	require.NoError(t, up.Eras.Learn(s.Handovers...))
	up.Meet()
	require.Empty(t, up.Adverts())
}

func TestANodeThatIsListedAndAdvertisedUnderTwoNamesCountsOnce(t *testing.T) {
	s := storytest.New(t, storyGenesis())
	s.Grow(2)
	s.ReplaceAll()
	up := reader(t, s)
	up.Statuses(t.Context())
	up.Meet(ledgerclient.NewAdvert(storytest.Keys[4], s.Genesis.ID(), strings.Replace(s.Address, "127.0.0.1", "localhost", 1), time.Now()))
	require.Len(t, up.Adverts(), 1)
	require.False(t, up.Pruning(t.Context(), 1).Kept, "it takes two")
}

func TestAnAdvertAimsNoReaderAtAnotherServerOfItsNetwork(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "LE201", Symptom: "the bystander was called"}, func(t *testing.T) {
		s := storytest.New(t, storyGenesis())
		s.Grow(2)
		s.ReplaceAll()
		up := reader(t, s)
		up.Statuses(t.Context())
		bystander := mockNode(t, func(http.ResponseWriter, *http.Request) { t.Error("the bystander was called") })
		up.Meet(ledgerclient.NewAdvert(storytest.Keys[4], s.Genesis.ID(), bystander, time.Now()))
		up.Statuses(t.Context())
	})
}
