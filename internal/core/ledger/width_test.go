package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
)

func TestADecreeEndsAWidthOnlyFromEdition4AndWithNoLongPause(t *testing.T) {
	wide := func(g *genesis.Genesis) { g.Limits.Width = 4 }
	narrowed := func(w *world) Amendment {
		a := Amendment{Height: w.height + 700, Terms: w.Terms()}
		a.Limits.Width = 0
		return a
	}
	old := newWorld(t, onEdition3, wide)
	old.refuses(ErrTerms, old.amend(narrowed(old)))

	w := newWorld(t, wide)
	a := narrowed(w)
	require.False(t, w.PausesLong(&a))
	w.block(w.amend(a))
	w.runUntil(func() bool { return w.height > a.Height })
	w.restart()
	require.Zero(t, w.Limits().Width)
}
