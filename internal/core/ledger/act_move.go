package ledger

import (
	"fmt"

	"github.com/tidewell/quayside/internal/core/era"
)

// checkMove says why the chain could not carry out an act's move. It changes nothing.
func (s *State) checkMove(a *era.Act) error {
	if len(a.Move) > 0 {
		return fmt.Errorf("%w: the act has a move, and this chain needs none", ErrMalformed)
	}
	return nil
}

// move carries out a move that has been checked. It runs in the act's block, before the open batch is sealed.
func (s *State) move(*era.Act, *Effects) {}
