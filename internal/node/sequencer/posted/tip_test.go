package posted

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

// oldBlocks is a ledger of which block 5 has been fetched, and whose nodes answer as the test says.
type oldBlocks struct {
	Ledger
	answers chan ledgerclient.NodeStatus
	ended   <-chan struct{}
}

func (oldBlocks) Tip() ledgerclient.Tip { return ledgerclient.Tip{Height: 5} }

func (oldBlocks) Opening(ctx context.Context) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func (l oldBlocks) Statuses(context.Context) []ledgerclient.NodeStatus {
	select {
	case answer := <-l.answers:
		return []ledgerclient.NodeStatus{answer}
	case <-l.ended:
		return nil
	}
}

func TestAViewIsNotSyncedUntilAValidatorInStepHasAnswered(t *testing.T) {
	ledger := oldBlocks{answers: make(chan ledgerclient.NodeStatus), ended: t.Context().Done()}
	v := New(Options{Genesis: validatortest.Genesis(validatortest.Keys(1)), Ledger: ledger,
		Path: filepath.Join(t.TempDir(), "checkpoint"), Log: slog.New(slog.DiscardHandler)})
	v.ran.Store(&Head{Height: 5})
	stopped := make(chan error)
	go func() { stopped <- v.Run(t.Context()) }()
	t.Cleanup(func() { require.ErrorIs(t, <-stopped, context.Canceled) })

	down := ledgerclient.NodeStatus{Err: ledgerclient.ErrUnreachable}
	starting := ledgerclient.NodeStatus{Status: &api.LedgerGetStatusResponse{}}
	behind := ledgerclient.NodeStatus{Status: &api.LedgerGetStatusResponse{
		Voting: true, Condition: api.LedgerCondition_LEDGER_CONDITION_BEHIND,
	}}
	for _, answer := range []ledgerclient.NodeStatus{down, starting, behind, down} {
		ledger.answers <- answer
		require.False(t, v.Synced())
	}
	advanced := v.Advanced.Next()
	ledger.answers <- ledgerclient.NodeStatus{Status: &api.LedgerGetStatusResponse{Voting: true}}
	<-advanced
	require.True(t, v.Synced())
}
