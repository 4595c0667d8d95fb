package posted

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

type tipAt struct {
	Ledger
	height uint64
}

func (l tipAt) Tip() ledgerclient.Tip { return ledgerclient.Tip{Height: l.height} }

// A node that resumed among the doubted blocks would take its log's word for the rest of them.
func TestARestartCannotSkipTheChecksOfAReplayFromGenesis(t *testing.T) {
	const doubted = 5
	g := validatortest.Genesis(validatortest.Keys(1))
	stop := func(err error) { t.Error(err) }
	options := Options{
		Genesis: g, Ledger: tipAt{height: doubted + g.Game.Window}, Replica: backlog.NewReplica(stop),
		Path: filepath.Join(t.TempDir(), "checkpoint"), Stop: stop, Log: slog.New(slog.DiscardHandler),
	}
	base, err := ledger.New(g)
	require.NoError(t, err)
	v := New(options)
	require.NoError(t, v.Adopt(t.Context(), follow.Start{Ledger: base, Cells: state.New()}))
	runBlock := func(save bool) {
		effects, err := base.Apply(nil)
		require.NoError(t, err)
		require.NoError(t, v.Execute(t.Context(), &follow.Block{Effects: effects, State: base, Save: save}))
		v.Wait()
	}

	for range doubted {
		runBlock(true)
		_, err := New(options).Resume(t.Context())
		require.ErrorIs(t, err, follow.ErrEmpty, "after block %d", base.Height())
	}
	runBlock(false)
	resumed, err := New(options).Resume(t.Context())
	require.NoError(t, err, "the checkpoint that was put off is written")
	require.EqualValues(t, doubted+1, resumed.Height())
}
