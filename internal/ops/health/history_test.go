package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
)

func TestANodeThatKeepsNoHistoryIsNotSaidToHaveAny(t *testing.T) {
	s := sound()
	s.Nodes[verifier0].Verifier.HistoryFrom = new(api.Position)
	rows := s.Diagnose().Nodes
	require.Contains(t, rows[verifier0].Detail, "history from block 1")
	require.NotContains(t, rows[verifier0+1].Detail, "history")
}
