package gateway

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/news"
)

var start = time.Unix(1000, 0)

func keys(from, to byte) (all []byte) {
	for n := from; n < to; n++ {
		all = append(all, bytes.Repeat([]byte{n}, keySize)...)
	}
	return all
}

func TestKeysFromSeveralLinksKeepTheirPlaces(t *testing.T) {
	o := newOutlook().with("a", news.Ask{}, &news.Report{LogID: 1, Leading: true}, start)
	early := o.ask()
	o = o.with("a", early, &news.Report{LogID: 1, Keys: keys(0, 3)}, start)
	later := o.ask()
	o = o.with("b", early, &news.Report{LogID: 1, Keys: keys(0, 5)}, start)
	o = o.with("c", early, &news.Report{LogID: 1, Keys: keys(0, 2)}, start)
	o = o.with("a", later, &news.Report{LogID: 1, Keys: keys(3, 7), KeyCount: 8, Leading: true, Current: true}, start)
	require.Len(t, o.keys, 7)
	for index, key := range o.keys {
		require.Equal(t, byte(index), key[0])
	}
	require.False(t, o.hasAllKeys(start))
	o = o.with("b", o.ask(), &news.Report{LogID: 1, Keys: keys(7, 8)}, start)
	require.True(t, o.hasAllKeys(start))
	require.False(t, o.hasAllKeys(start.Add(freshFor)), "with no news, a key may have been made")

	late := o.ask()
	o = o.with("a", o.ask(), &news.Report{LogID: 2, Leading: true}, start)
	o = o.with("b", late, &news.Report{LogID: 1, Keys: keys(8, 9)}, start)
	o = o.with("c", early, &news.Report{LogID: 1, Keys: keys(0, 9)}, start)
	require.Empty(t, o.keys, "no key of the old log outlives it")
}

func TestADeposedLeaderIsNotBelieved(t *testing.T) {
	o := newOutlook()
	tell := func(name string, r news.Report, after time.Duration) { o = o.with(name, o.ask(), &r, start.Add(after)) }
	tell("a", news.Report{Term: 5, Leading: true, LogID: 1, Marks: []backlog.Mark{{Ticket: 10, Height: 1}}}, 0)
	tell("b", news.Report{Term: 6, Leading: true, LogID: 2, Marks: []backlog.Mark{{Ticket: 7, Height: 1}}}, 0)
	tell("a", news.Report{Term: 5, Leading: true, LogID: 1, Marks: []backlog.Mark{{Ticket: 20, Height: 2}}}, 0)
	require.Equal(t, "b", o.leading(start))
	require.Equal(t, &backlog.Log{ID: 2, Marks: []backlog.Mark{{Ticket: 7, Height: 1}}}, o.log)

	tell("c", news.Report{Term: 6, LogID: 2, Marks: []backlog.Mark{{Ticket: 7, Height: 1}, {Ticket: 9, Height: 3}}}, 0)
	require.Len(t, o.log.Marks, 2, "a follower's marks of the same log are as good")
	tell("b", news.Report{Term: 7}, 0)
	require.Empty(t, o.leading(start))
	tell("c", news.Report{Term: 2, Leading: true, LogID: 3}, 0) // terms start again on empty disks
	require.Equal(t, "c", o.leading(start))
	require.Empty(t, o.leading(start.Add(freshFor)))
}
