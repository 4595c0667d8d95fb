package verifier

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/knownbug"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

func TestARestartedVerifierTellsOfTheRevocationsOfItsLastBatch(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, knownbug.Bug{ID: "ER116", Symptom: "it has forgotten the revocation", Race: true}, func(t *testing.T) { // the batch may be sealed first
		w := newWorld(t, setup{genesis: func(g *genesis.Genesis) { g.Limits.BatchBlocks = 15 }})
		p, client := w.watcher().start(), serve.NewClient()
		defer client.CloseIdleConnections()
		tell := func() ledgerclient.Loss {
			return must(ledgerclient.AskLoss(t.Context(), client, w.g.ID(), p.config.Listen, 0))
		}
		stolen := keyfile.Public(validatortest.Key("thief"))
		p.reach(w.post(w.frameOf(maker, frame.Op{Kind: frame.AddKey, PublicKey: stolen}, frame.Op{Kind: frame.RevokePublicKey, PublicKey: stolen})))
		w.ledger.Stop(0)
		w.until("it tells of the revocation", func() bool {
			told, _ := ledgerclient.AskLoss(t.Context(), client, w.g.ID(), p.config.Listen, 0) // it refuses while blocks still come
			return len(told.Revoked) == 1
		})
		p.stop()
		p.launch().until("it has opened its state", func(s *status) bool { return s.Position != nil })
		require.Len(t, tell().Revoked, 1, "it has forgotten the revocation")
	})
}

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
