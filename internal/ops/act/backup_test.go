package act_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ops/act"
)

func TestABackupOfALostHistoryReplacesNoBlock(t *testing.T) { // ER82
	s := stopped(t)
	early := s.backUp(0)
	for range 4 {
		s.runOn()
	}
	lost, longer := s.backUp(0), s.height(0)
	for i := range s.Nodes {
		s.Wipe(i)
	}
	_, err := act.All(t.Context(), s.homes, act.Options{Backup: early})
	require.NoError(t, err)
	s.runOn()
	kept := s.height(0)
	require.Less(t, kept, longer)

	_, err = act.All(t.Context(), s.homes, act.Options{Backup: lost})
	require.Equal(t, kept, s.height(0))
	require.ErrorContains(t, err, "gave up the blocks after")
	own := s.backUp(0)
	s.Wipe(0)
	require.NoError(t, act.Look(t.Context(), s.homes[0], act.Options{Backup: own}))
	s.runOn()
}

func TestEmptyDisksGiveUpTheWholeChainOnlyWhenToldTo(t *testing.T) { // ER84
	for name, started := range map[string]bool{"still empty": false, "founded again": true} {
		t.Run(name, func(t *testing.T) {
			s := stopped(t)
			s.StartAll()
			seen := must(s.Client().Block(t.Context(), 10)).SignedHeader()
			s.StopAll()
			for i := range s.Nodes {
				s.Wipe(i)
			}
			if started {
				s.runOn()
				s.StartAll()
				s.Client().Show(t.Context(), seen, func(bool) {})
				s.StopAll()
			}
			_, err := act.All(t.Context(), s.homes, lossy)
			require.ErrorContains(t, err, "add --from-genesis")
			_, err = act.All(t.Context(), s.homes, act.Options{Lossy: true, FromGenesis: true})
			require.NoError(t, err)
			s.runOn()
		})
	}
}
