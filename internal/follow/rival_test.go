package follow_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/ledgerclient/storytest"
)

// loseChanges has the node read two changes of validators, which the ledger then loses with every record of them.
func (k *keeper) loseChanges() {
	s := k.ledger
	for i := range 2 {
		s.Act(era.Change, uint64(6+i), storytest.Keys[i+1:i+5]...)
		s.Grow(1)
	}
	k.readSix()
	require.ErrorIs(k.t, k.live(k.open(), 7, until(8)), errFarEnough)
	s.Forget(6)
}

func TestANodeFollowsValidatorsThatLostAChangeOnceItsOwnQuorumHasSignedForTheLoss(t *testing.T) {
	for name, kinds := range map[string][]era.Kind{
		"an act that hid the loss, and then a restore":        {era.Resume, era.Restore},
		"a restore that too few signed, and then another act": {era.Restore, era.Resume},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			k := newKeeper(t, false)
			k.loseChanges()
			k.act(kinds[0], 6)
			l := k.open()
			require.Error(t, l.Statuses(t.Context())[0].Err, "retired keys undid their retirement")

			k.ledger.Act(kinds[1], 9, storytest.Keys[2:6]...)
			k.ledger.Grow(3)
			require.NoError(t, l.Statuses(t.Context())[0].Err)
			require.ErrorIs(t, k.live(l, 7, until(0)), follow.ErrRestored)
			require.NoError(t, l.SetAside())
			require.ErrorIs(t, k.live(k.open(), 1, until(12)), errFarEnough)
		})
	}
}

func TestActsThatNeverDeclareALostChangeAreNotFollowed(t *testing.T) {
	k := newKeeper(t, false)
	k.loseChanges()
	k.act(era.Resume, 6)
	k.ledger.Act(era.Resume, 9, storytest.Keys[2:6]...)
	k.ledger.Grow(3)
	require.Error(t, k.open().Statuses(t.Context())[0].Err)
}
