package act_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/node/validator"
	"github.com/tidewell/quayside/internal/ops/act"
)

// restore loses every disk, and signs for a backup.
func (s *site) restore(o act.Options) (*era.Act, error) {
	for i := range s.Nodes {
		s.Wipe(i)
	}
	return act.All(s.t.Context(), s.homes, o)
}

func TestASecondRestoreRevokesWhatTheFirstDid(t *testing.T) { // ER500
	s := stopped(t)
	backup, lost := s.backUp(0), []era.Revocation{{Key: 4, Keeper: 3}}
	s.Act(era.Restore, func(a *era.Act) { a.Revoked = lost }, s.furthest()...)
	s.runOn()
	require.Equal(t, lost, must(s.restore(act.Options{Backup: backup})).Revoked)
}

func TestARestoreThatKeptTheLastBackupStillGuardsIt(t *testing.T) { // ER501
	s := stopped(t)
	early := s.backUp(0)
	s.runOn()
	furthest := s.furthest()[0]
	late, witness := s.backUp(furthest), validator.Witness{BackedUp: s.height(furthest), SigningID: s.Genesis.ID()}
	for _, home := range s.homes {
		require.NoError(t, witness.Save(home))
	}
	must(s.restore(act.Options{Backup: late}))
	s.runOn()
	_, err := s.restore(act.Options{Backup: early})
	require.ErrorContains(t, err, "--give-up-backup")
}
