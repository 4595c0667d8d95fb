package validator

import (
	"time"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/ledger"
)

// thinLink is the bytes a second at which a proposer still gets a dispute's moves out in its round: 50 Mbit/s.
const thinLink = 50_000_000 / 8

// graceFor returns how much longer than usual to wait for the next proposal: the time to send every validator the moves that may be due.
//
// The game counts blocks, so a slow block costs an honest player nothing. A round that times out
// does: the turn passes on, and a censor's small block gets through where the honest ones did not.
func graceFor(s *ledger.State) time.Duration {
	p, duels := s.Game().Params(), s.Game().Counts().Duels
	load := min(duels*game.ProofLoad, p.Tables.Moves)
	bytes := load * p.LoadSize(0) * (len(s.Validators()) - 1)
	return time.Duration(float64(bytes) / thinLink * float64(time.Second))
}
