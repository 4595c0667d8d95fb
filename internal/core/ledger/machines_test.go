package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/machine"
)

func TestOnlyADevnetRunsTheDraft(t *testing.T) {
	g := testGenesis()
	g.Image = machine.Draft().Hash()
	g.TieBond()
	_, err := New(g)
	require.ErrorIs(t, err, ErrUnknownImage)

	g.Devnet = true
	s, err := New(g)
	require.NoError(t, err)
	require.EqualValues(t, exchange.Draft, s.Edition())
	s, err = Unmarshal(g, s.Marshal())
	require.NoError(t, err)
	require.NoError(t, s.CheckImage())
}
