package preview

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/exchange/unposted"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
)

func TestACreditIsForgottenOnlyOnceItsBlockHasGoneAsForeseen(t *testing.T) {
	const height = 7
	var log backlog.Log
	apply := func(serial uint64, write func(*backlog.Entry)) {
		entry := backlog.NewEntry(nil, 1, serial)
		write(&entry)
		_, err := log.Apply(entry)
		require.NoError(t, err)
	}
	r := &run{height: height - 1, credits: credits{sums: unposted.New(1)}}
	remembers := func() bool {
		for range 3 {
			r.ageCredits(&log)
			r.position++ // later traffic
		}
		return *r.credits.sums != *unposted.New(1)
	}
	apply(0, func(e *backlog.Entry) {
		e.Frame(frame.Header{Signatures: 1}.Append(nil))
		e.Cut()
	})
	r.credits.sums.Add([]events.Credit{{Account: 1, Amount: 5}})
	r.position++
	require.True(t, remembers(), "it is not posted")

	apply(1, func(e *backlog.Entry) { e.Posted(log.Chunks[0].Link, height) })
	require.True(t, remembers(), "its block has not been compared")
	r.height, r.stale = height, true
	require.True(t, remembers(), "its block went otherwise")
	r.stale = false
	require.False(t, remembers())
}
