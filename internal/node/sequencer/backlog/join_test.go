package backlog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJoinedFramesArePostedAsOneAndKeepTheirTickets(t *testing.T) {
	entry := NewEntry(nil, 1, 0)
	entry.Frame(frameOf(1, 1))
	entry.Frame(frameOf(2, 2))
	entry.Frame(frameOf(3, 3))
	entry.Join(2, frameOf(5, 4))
	entry.Frame(frameOf(4, 5))
	steady := new(Log)
	_, err := steady.Apply(entry)
	require.NoError(t, err)
	restarted, err := Restore(steady.Snapshot())
	require.NoError(t, err)

	next := NewEntry(nil, 2, 0) // another leader's
	next.Cut()
	for _, log := range []*Log{steady, restarted} {
		_, err := log.Apply(next)
		require.NoError(t, err)
		want := [][]byte{frameOf(1, 1), frameOf(5, 4), frameOf(4, 5)}
		require.Equal(t, want, log.Chunks[0].Body.Frames)
		require.Equal(t, sizeOfAll(want), log.Size)
		require.Equal(t, uint64(10), log.Tickets)
	}
}

func TestAJoinMustBeOfTheOpenChunksLastFrames(t *testing.T) {
	for name, write := range map[string]func(*Entry){
		"too many":           func(e *Entry) { e.Join(3, frameOf(2, 0)) },
		"other transactions": func(e *Entry) { e.Join(2, frameOf(3, 0)) },
		"across a cut":       func(e *Entry) { e.Cut(); e.Join(2, frameOf(2, 0)) },
		"of a join":          func(e *Entry) { e.Join(2, frameOf(2, 0)); e.Join(1, frameOf(2, 0)) },
		"cut short":          func(e *Entry) { e.Join(2, frameOf(2, 0)[:3]) },
	} {
		entry := NewEntry(nil, 1, 0)
		entry.Frame(frameOf(1, 1))
		entry.Frame(frameOf(1, 2))
		write(&entry)
		_, err := new(Log).Apply(entry)
		require.ErrorIs(t, err, ErrGarbled, name)
	}
}
