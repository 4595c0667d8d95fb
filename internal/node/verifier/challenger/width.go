package challenger

import (
	"errors"
	"fmt"

	"github.com/tidewell/quayside/internal/core/genesis"
)

// ErrTooWide keeps a challenger from starting, so that whoever upgrades it goes back to a release that runs turns on several cores.
var ErrTooWide = errors.New("this release cannot defend the chain")

// lastWithTurns is the last edition of the rules that heeds a width.
const lastWithTurns = 3

// CheckWidth refuses limits whose turns hold more gas than one thread has defended in the drill. A devnet may have any.
func CheckWidth(g *genesis.Genesis, l genesis.Limits, edition uint32) error {
	largest := genesis.LargestDrilledSize()
	if g.Devnet || edition > lastWithTurns || l.Width < 2 || l.AllWork() <= largest.Floor.Work {
		return nil
	}
	return fmt.Errorf("%w: at its width of %d the safe limit holds %d gas, and one thread can defend %d. Draft `quayside decree caps caps.json --caps %s` "+
		"with this release until one goes all the way, and run the earlier challenger until that is in force", ErrTooWide, l.Width, l.AllWork(), largest.Floor.Work, largest.Name)
}
