package age

import (
	"context"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

func TestAnAgedLedgerGoesOnAndServesItsOldBlocks(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), validatortest.Patience)
	defer cancel()
	keys := validatortest.Keys(1)
	c := validatortest.New(t, validatortest.Genesis(keys), keys, validatortest.Opening)
	final := ledger.Final{Batch: 6_821, SealedAt: 102_315, Posted: 1 << 33, Root: c.Genesis.Opening.Root} // two folders of the archive
	l, err := NewLedger(ctx, c.Genesis, []string{c.Nodes[0].Home}, final)
	require.NoError(t, err)
	c.StartAll()
	require.NoError(t, l.AwaitHistory(ctx, c.Addresses[0]))
	waits, wrong, err := l.Read(ctx, c.Addresses[0], rand.New(rand.NewPCG(1, 2)), 50)
	require.NoError(t, err)
	require.Len(t, waits, 50)
	require.Zero(t, wrong)
	require.NoError(t, c.Client().CheckState(ctx, l.State))
	require.Equal(t, final, l.State.Final())
}
