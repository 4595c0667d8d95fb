package feedrelay

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
)

// manyTrades are more than the kernel buffers for a reader, in messages of about 300 KB.
var manyTrades = slices.Repeat([]*api.Trade{{Id: strings.Repeat("\x01", 100)}}, 20*itemsPerMessage)

func (r *relay) awaitMetric(line string) {
	require.Eventually(r.t, func() bool {
		request, _ := http.NewRequestWithContext(r.t.Context(), http.MethodGet, "http://"+r.address+"/metrics", nil)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return strings.Contains(string(text), line)
	}, patience, 10*time.Millisecond)
}

func TestReadersThatResumeAndStallAreHeldToTheMemoryForClients(t *testing.T) { // LV103
	t.Parallel()
	s := newSource(t)
	s.clientMiB = 4
	r := s.startRelay(t, 0)
	busy := s.post(happened(manyTrades, nil))
	r.visit().until(func(m *api.RelayMessage) bool { return m.Height == busy })
	var stalled []*visitor
	for range 12 {
		stalled = append(stalled, r.visit())
	}
	for _, v := range stalled {
		v.ask(resumeRequest("trades/0", 1, testChain))
	}
	r.awaitMetric(`quayside_relay_drops_total{code="full"}`)
	for _, v := range stalled {
		require.NoError(t, v.Close())
	}
	r.awaitMetric("quayside_relay_readers 1\n")
	require.Len(t, r.visit(resumeRequest("trades/0", 1, testChain)).trades(), len(manyTrades))
}

// trades reads those that come before the subscription is confirmed.
func (v *visitor) trades() (all []*api.Trade) {
	for m := v.next(); m.Type != "subscribed"; m = v.next() {
		require.Equal(v.t, "update", m.Type, m.Reason)
		all = append(all, m.Trades...)
	}
	return all
}

func TestStalledReadersKeepNobodyFromABackfill(t *testing.T) { // LV104
	t.Parallel()
	s := newSource(t)
	s.post(happened(manyTrades, nil))
	for range warmBlocks + 1 {
		s.post(paid(3, 7))
	}
	r := s.startRelay(t, 0)
	var stalled []*visitor
	for range backfills {
		stalled = append(stalled, r.visit(resumeRequest("trades/0", 1, testChain)))
	}
	for _, v := range stalled {
		require.True(t, v.next().More)
	}
	require.EqualValues(t, 7, r.visit(resumeRequest("payments/3", 2, testChain)).next().Payments[0].Credit)
	require.Len(t, stalled[0].trades(), len(manyTrades)-itemsPerMessage, "it was not dropped to make way")
}

func TestASourceCannotPileUpPartsWithoutEnd(t *testing.T) { // LV105
	t.Parallel()
	n := &news{held: maxPiledBytes - 1<<20}
	part := &api.WatchBlocksResponse{More: true, Books: bids(make([]uint64, 60_000)...)}
	require.NoError(t, n.add(part))
	part.Books = bids(make([]uint64, 60_000)...)
	require.ErrorIs(t, n.add(part), errEndless)

	p := &withOneWriter().newHub().provisional
	p.partial.count = maxPiledBytes / levelBytes
	require.ErrorIs(t, p.take(ask(7, 20, 5), false), errEndless)
}
