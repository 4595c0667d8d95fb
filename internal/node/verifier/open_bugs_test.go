package verifier

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestUnderALongWindowALendersFalseStateIsRefused(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, knownbug.Bug{ID: "ER251", Symptom: "it took a false balance"}, func(t *testing.T) {
		w := newWeek(t, shortDay)
		honest := w.challenger("honest").start()
		w.runTo(1)
		w.stateAfter(honest, 0)
		var recent []byte
		for stream := must(honest.DownloadSnapshot(t.Context(), &api.DownloadSnapshotRequest{Recent: true})); stream.Receive(); {
			recent = append(recent, stream.Msg().Data...)
		}
		lender := w.serveSnapshot(forge(t, w.g, recent, enrich))
		_, err := follow.OwnVerifiers(w.g, w.up, []string{lender})[0].Snapshot(t.Context(), 0)
		require.Error(t, err, "it took a false balance")
	})
}

func TestPruningDoesNotBeginWhileAVerifierHasNoRoomForItsHistory(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, knownbug.Bug{ID: "ER203", Symptom: "the blocks that it lacks are gone", Race: true}, func(t *testing.T) {
		w := newWorld(t, setup{genesis: quick})
		source, p := w.challenger().start(), w.watcher()
		source.settle(w.trade(1))
		w.startWithNoRoom(p, source.config.Listen)
		p.start().until("it has given up its oldest history", func(s *status) bool { return strings.Contains(s.HistoryNote, "there is no room") })
		source.settle(w.trade(1))
		w.pruneBehind(source.config.Listen, p.config.Listen)
		w.passCheckpoints()
		require.False(t, w.up.Pruning(t.Context(), 1).ByAny, "the blocks that it lacks are gone")
	})
}
