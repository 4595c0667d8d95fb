package feedrelay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/sys/net/budget"
)

// desk is a relay's accounts, with no sockets.
type desk struct {
	*accounts
	t *testing.T
}

func newDesk(t *testing.T) desk { return desk{&(&node{chain: testChain}).newHub().accounts, t} }

func (d desk) source() *accountSource {
	s := &accountSource{watches: map[uint64]*api.AccountWatch{}}
	d.take(s, &api.WatchAccountsResponse{})
	return s
}

func (d desk) reader(client string) *reader {
	r := &reader{client: client, metrics: new(metrics), writers: d.writers, topics: map[channel]*topic{}, holding: new(budget.Holding)}
	r.life, r.end = context.WithCancel(d.t.Context())
	return r
}

func (d desk) watch(r *reader, number int, after *api.Bookmark) error {
	name := fmt.Sprint("provisional/account/", number)
	c, _ := parseChannel(name)
	return d.subscribe(r, c, name, after)
}

// told returns what is queued for a reader, but for updates that only move its bookmark.
func (d desk) told(r *reader) (lines []string) {
	for _, text := range r.queue {
		m := new(api.RelayMessage)
		require.NoError(d.t, protojson.Unmarshal(text, m))
		if m.Type != "update" || len(m.Events) > 0 {
			lines = append(lines, strings.Join(strings.Fields(fmt.Sprintln(m.Type, m.Reason, len(m.Events), m.Bookmark)), " "))
		}
	}
	r.queue = nil
	return lines
}

func moment(step uint64, events int, snapshots ...*api.AccountNews) *api.WatchAccountsResponse {
	return &api.WatchAccountsResponse{Bookmark: &api.Bookmark{LogId: 7, Step: step}, Snapshots: snapshots,
		Changes: []*api.AccountNews{{Account: 3, Events: slices.Repeat([]*api.OrderEvent{{Kind: "filled"}}, events)}}}
}

func TestAnAccountsReaderGetsChangesOnlyAfterItsOwnSnapshot(t *testing.T) {
	d := newDesk(t)
	s, early, late := d.source(), d.reader("a"), d.reader("a")
	require.NoError(t, d.watch(early, 3, nil))
	d.take(s, moment(1, 0, &api.AccountNews{Id: 1, Reason: "subscribed"}))
	require.NoError(t, d.watch(late, 3, &api.Bookmark{LogId: 7}))
	d.take(s, moment(2, 1))
	d.take(s, moment(3, 1, &api.AccountNews{Id: 2, Reason: "resumed", Events: make([]*api.OrderEvent, 2)}))
	d.take(s, moment(4, itemsPerMessage+1))
	require.Equal(t, []string{"subscribed 0", "snapshot subscribed 0 7-1-0", "update 1 7-2-0", "update 1 7-3-0", "update 500", "update 1 7-4-0"}, d.told(early))
	require.Equal(t, []string{"subscribed 0", "snapshot resumed 2 7-3-0", "update 500", "update 1 7-4-0"}, d.told(late))
}

func TestTheNextSourceIsAskedForEachWatchFromWhereThatWas(t *testing.T) {
	d := newDesk(t)
	first, second, greeted, waiting, gone := d.source(), d.source(), d.reader("a"), d.reader("a"), d.reader("a")
	require.NoError(t, errors.Join(d.watch(greeted, 3, nil), d.watch(waiting, 3, &api.Bookmark{Step: 2}), d.watch(gone, 3, nil)))
	require.Len(t, d.nextRequest(first).Watch, 3)
	d.take(first, moment(5, 0, &api.AccountNews{Id: 1, Reason: "subscribed"}))
	d.take(first, moment(6, 0))
	d.take(second, moment(9, 1))
	d.unsubscribe(gone, d.watches[3].topic)
	require.Equal(t, []uint64{3}, d.nextRequest(first).Drop)
	require.Empty(t, d.nextRequest(second).Watch)

	d.forget(first, "gone")
	asked := d.nextRequest(second).Watch
	require.Len(t, asked, 2)
	require.Equal(t, []uint64{6, 2}, []uint64{asked[0].After.Step, asked[1].After.Step})
	d.take(second, moment(10, 1, &api.AccountNews{Id: 1, Reason: "reset"}))
	require.Equal(t, []string{"subscribed 0", "snapshot subscribed 0 7-5-0", "stalled gone 0", "snapshot reset 0 7-a-0"}, d.told(greeted))
}

func TestAQuietAccountsBookmarkMovesOn(t *testing.T) {
	d := newDesk(t)
	s, r := d.source(), d.reader("a")
	require.NoError(t, d.watch(r, 4, nil))
	d.take(s, moment(1, 0, &api.AccountNews{Id: 1}))
	d.sweptAt, d.watches[1].topic.toldAt = time.Time{}, time.Time{}
	d.take(s, moment(2, 0))
	require.Contains(t, string(r.queue[len(r.queue)-1]), `"bookmark":"7-2-0"`)
}

func TestOneAddressCannotTakeEveryWatch(t *testing.T) {
	d := newDesk(t)
	for address := range maxWatches/2/ownWatches + 1 {
		allowed := ownWatches
		if len(d.watches) == maxWatches/2 {
			allowed = fewWatches
		}
		for number := range allowed {
			require.NoError(t, d.watch(d.reader(fmt.Sprint(address)), number, nil))
		}
		require.ErrorContains(t, d.watch(d.reader(fmt.Sprint(address)), 3, nil), fmt.Sprint(allowed, " for your address"))
	}
}
