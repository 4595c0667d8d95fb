package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func (w *world) restoreEnding(revoked []era.Revocation, vacated ...uint16) []byte {
	run := w.draft(era.Restore)
	run[0].Revoked, run[0].Vacated = revoked, vacated
	return voted(run)
}

func TestNothingGoesAheadOfARestoresRevocations(t *testing.T) { // ER113
	w := newWorld(t)
	revoked := make([]era.Revocation, era.MaxRevoked)
	for i := range revoked {
		revoked[i].Key = uint32(i)
	}
	w.apply(w.restoreEnding(revoked))
	w.restart()
	var placed uint64
	chunk := w.chunk(0, testFrame(60, 1, 1))
	w.refuses(ErrPaused, w.sign(bob, w.forced(0, 1)))
	for e := w.block(); placed < era.MaxRevoked; e = w.block() {
		for _, f := range e.Frames {
			if placed < era.MaxRevoked && ownFrameOf(t, f).Revoke == placed+1 {
				placed++
			}
		}
		require.NotEmpty(t, e.Frames)
		if era.MaxRevoked-int(placed) > InboxShare(w.Limits()).Frames {
			require.ErrorIs(t, w.Validate([][]byte{chunk}), ErrPaused)
		}
	}
	require.Contains(t, kindsOf(w.block(chunk).Frames), frame.Sequenced)

	old := newWorld(t, func(g *genesis.Genesis) { g.Image = thirdImage })
	old.rejects(ErrMalformed, old.restoreEnding(revoked))
}

func TestARestoreGivesNoOfficeBackToAKeyThatWasReplaced(t *testing.T) { // ER113
	w := newWorld(t, withAdmin)
	w.block(w.moreAssets(1))
	w.apply(w.restoreEnding(nil, era.AdminOffice, 2, 999))
	w.restart()
	w.refuses(ErrNotAdmin, w.moreAssets(1))
	w.refuses(ErrNotIssuer, w.sign(bob, supply(0, 2, 5, false)))
	w.block(w.decree(Decree{Action: SetAdmin, Appointee: addressOf(alice)}, 5))
	w.block(w.moreAssets(1))
	require.Len(t, w.Catalog().Assets, 4)
}

func TestARestoreUnderEdition1WaitsForNoFarUpgrade(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "ER120", Symptom: "trade waits for the decree"}, func(t *testing.T) {
		w := newWorld(t, func(g *genesis.Genesis) { g.Image = retired.Images()[1].Hash })
		w.block(w.decree(Decree{Action: ScheduleUpgrade, Upgrade: Upgrade{Image: thirdImage, Height: 302_400}}, 5))
		acted := w.act(era.Restore).Height
		due, _ := w.Upgrade()
		require.LessOrEqual(t, due.Height, acted+2*w.game.Params().Window, "trade waits for the decree")
	})
}

func TestARestoreUnderEdition2CanRevokeAKeyAgain(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "ER116", Symptom: "only from edition 3"}, func(t *testing.T) {
		w := newWorld(t, func(g *genesis.Genesis) { g.Image = thirdImage })
		require.NoError(t, w.Validate([][]byte{w.restoreEnding([]era.Revocation{{Key: 1}})}))
	})
}

func TestAForcedTransactionIsTakenDuringAnUpgradesPause(t *testing.T) {
	const symptom = "the inbox is closed"
	knownbug.Expect(t, knownbug.Bug{ID: "PR2", Symptom: symptom}, func(t *testing.T) {
		w := newWorld(t, onEdition1)
		_, decree := w.schedule(w.successor(), 607)
		w.block(decree)
		w.runUntil(w.Paused)
		err := w.Validate([][]byte{w.sign(bob, w.forced(0, 1))})
		require.NotErrorIs(t, err, ErrPaused, symptom)
		require.NoError(t, err)
	})
}
