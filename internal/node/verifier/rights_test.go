package verifier

import (
	"encoding/hex"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/knownbug"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

func (w *world) lossOf(p *peer, cut uint64) (told ledgerclient.Loss) {
	client := serve.NewClient()
	defer client.CloseIdleConnections()
	w.until("it tells of the loss", func() bool {
		var err error
		told, err = ledgerclient.AskLoss(w.t.Context(), client, w.g.ID(), p.config.Listen, cut) // it refuses while blocks still come
		return err == nil
	})
	return told
}

func TestARestartedVerifierTellsOfTheRevocationsOfItsLastBatch(t *testing.T) { // ER116
	t.Parallel()
	w := newWorld(t, setup{genesis: func(g *genesis.Genesis) { g.Limits.BatchBlocks, g.Limits.BlockFrames = 60, 4096 }})
	p := w.watcher().start()
	stolen, lost := keyfile.Public(validatortest.Key("thief")), keyfile.Public(validatortest.Key("finder"))
	p.reach(w.post(w.frameOf(maker, frame.Op{Kind: frame.AddKey, PublicKey: stolen}), w.frameOf(maker+1, frame.Op{Kind: frame.AddKey, PublicKey: lost})))
	first := w.post(w.frameOf(maker, frame.Op{Kind: frame.RevokePublicKey, PublicKey: stolen}))
	p.reach(first)
	p.reach(w.post(w.frameOf(maker+1, frame.Op{Kind: frame.RevokeOtherKeys})))
	w.ledger.Stop(0)
	before := w.lossOf(p, 0)
	require.Len(t, before.Revoked, 2)

	for range 2 {
		p.stop()
		p.launch().until("it has opened its state", func(s *status) bool { return s.Position != nil })
		after := w.lossOf(p, 0)
		require.Equal(t, before.Revoked, after.Revoked)
		require.Equal(t, before.Officers, after.Officers)
		require.Greater(t, after.Height, first.Height)
	}
}

func TestARestoreEndsNoReplacedKeyWithoutItsSuccessor(t *testing.T) {
	t.Parallel()
	const symptom = "the old key ends, and nothing names the new one"
	knownbug.Expect(t, knownbug.Bug{ID: "ER420", Symptom: symptom}, func(t *testing.T) {
		w := newWorld(t, setup{})
		p, old, next := w.watcher().start(), keyfile.Public(validatortest.Key("old paper")), keyfile.Public(validatortest.Key("new paper"))
		cut := w.post(w.frameOf(maker, frame.Op{Kind: frame.AddKey, PublicKey: old}))
		p.reach(cut)
		p.reach(w.post(w.frameOf(maker, frame.Op{Kind: frame.AddKey, PublicKey: next}, frame.Op{Kind: frame.RevokePublicKey, PublicKey: old})))
		w.ledger.Stop(0)
		if told := w.lossOf(p, cut.Height); len(told.Revoked) > 0 {
			require.Contains(t, string(must(json.Marshal(told))), hex.EncodeToString(next[:]), symptom)
		}
	})
}
