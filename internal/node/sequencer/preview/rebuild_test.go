package preview

import (
	"path/filepath"
	"testing"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

type atBlockOne struct{ posted.Ledger }

func (atBlockOne) Tip() ledgerclient.Tip { return ledgerclient.Tip{Height: 1} }

func TestANodeThatHearsOfBlocksAfterItsLogDoesRebuildsItsPreview(t *testing.T) { // SQ114
	g, people, store := validatortest.Genesis(validatortest.Keys(1)), workload.NewPopulation(1, 2), state.New()
	_, err := exchange.Open(store, workload.Setup(), people.Opening())
	require.NoError(t, err)
	base, err := ledger.New(g)
	require.NoError(t, err)
	_, err = base.Apply(nil)
	require.NoError(t, err)
	replica := backlog.NewReplica(func(err error) { t.Error(err) })
	view := posted.New(posted.Options{Genesis: g, Ledger: atBlockOne{}, Replica: replica,
		Path: filepath.Join(t.TempDir(), "checkpoint"), Stop: func(err error) { t.Error(err) }})
	t.Cleanup(view.Wait)
	require.NoError(t, view.Adopt(t.Context(), follow.Start{Ledger: base, Cells: store}))

	tx := frame.Sign(people.PrivateKey(1), g.ID(), frame.DomainSequenced, 1, 0, []frame.Op{{Kind: frame.Transfer, Amount: 1}})
	accepted, marked := backlog.NewEntry(nil, 1, 0), backlog.NewEntry(nil, 1, 1)
	accepted.Frame(frame.AppendFrame(nil, [][]byte{tx}, new([frame.ScalarSize]byte), frame.TxWork))
	accepted.Cut()
	replica.Apply(&raft.Log{Data: accepted})
	marked.Posted(replica.Log().Chunks[0].Link, 2)
	replica.Apply(&raft.Log{Data: marked})

	p := New(g.ID(), view, replica)
	p.rebuild()
	require.True(t, p.Feed.Current())
	key, _ := exchange.NewView(p.run.Store).Key(1)
	require.EqualValues(t, 1, key.NextSequence, "it has run the chunk that the log had dropped")
}
