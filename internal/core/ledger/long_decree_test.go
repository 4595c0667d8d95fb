package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/machine/retired"
)

// Replay changes its rules at the ledger's frame. So the new image would judge an earlier frame by other rules than the verifier's (A4).
func TestNoFrameOfANewImageGoesAheadOfTheUpgradesOwn(t *testing.T) {
	w := newWorld(t, longWindow)
	w.scheduleImage(decreeAt)
	w.runThrough(decreeAt - w.Limits().InboxBlocks - 2)
	w.block(w.sign(bob, deposits(0, 1)))
	w.act(era.Restore) // each puts the deposit off by a block
	w.act(era.Restore)
	w.runUntil(func() bool { return w.Image() == w.successor() })
	require.Equal(t, []frame.Kind{frame.Upgrade}, kindsOf(w.block().Frames))
}

func TestTermsThatEdition1sReleaseRefusesWaitForTheUpgrade(t *testing.T) {
	for name, change := range map[string]func(*genesis.Terms){
		"a long window": func(t *genesis.Terms) { t.Game = t.WithWindow(302_400, 7).Game; t.Game.MinBond *= 10 },
		"inbox_work":    func(t *genesis.Terms) { t.Limits.InboxWork /= 2 },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, func(g *genesis.Genesis) { g.Image = retired.Images()[1].Hash })
			terms := w.Terms()
			change(&terms)
			w.refuses(ErrNotice, w.decree(Decree{Action: ScheduleAmendment, Amendment: Amendment{Height: 5000, Terms: terms}}, 7))
			w.scheduleImage(700)
			w.runThrough(701)
			w.scheduleTerms(5000, change)
		})
	}
}

func TestOnlyADevnetHasAWindowThatAnEarlyLiarCouldOutlast(t *testing.T) {
	for window, safe := range map[uint64]bool{600: true, 601: false, 1800: false, 6650: true, 302_400: true} {
		g := testGenesis()
		g.UseWindow(window, 7)
		g.TieBond()
		require.Equal(t, safe, g.Validate() == nil, "a genesis with %d blocks: %v", window, g.Validate())
		err := newWorld(t).CheckAmendment(Amendment{Terms: g.Terms()})
		require.Equal(t, safe, err == nil, "an amendment to %d blocks: %v", window, err)
		g.Devnet = true
		require.NoError(t, g.Validate())
	}
}
