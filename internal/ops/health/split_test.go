package health

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ops/deploy"
)

func TestWithNoChallengerListedTheLedgerShowsWhetherRootsAreBacked(t *testing.T) {
	s := sound()
	for _, backed := range []bool{false, true} {
		for _, a := range s.Nodes[verifier0:] {
			a.Verifier.Challenger, a.Verifier.Backed = nil, backed
		}
		require.Equal(t, backed, len(s.Diagnose().Stuck) == 0)
	}
	s.Nodes = append(s.Nodes, &Answer{Name: deploy.Challenger.Name(0), Role: deploy.Verifier, Err: errors.New("refused")})
	require.Contains(t, s.Diagnose().Stuck[0], "Start verifier-challenger0")
}
