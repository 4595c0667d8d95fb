package challenger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/core/dispute/game"
)

// Share is a machine's place among several that play with one key, such as 2 of 3. The zero value is a machine alone.
//
// It usually decides only the order of work. Each machine works out its own share of the moves first, and
// then any others that have not landed. So none depends on another, and they need not reach each other.
type Share struct {
	Place, Of int
	// ByBatch gives each batch to one place in turn, and the others make no move in it. Every place is then needed.
	ByBatch bool
}

// Elsewhere reports whether a batch is left to another machine.
func (s Share) Elsewhere(batch uint64) bool {
	return s.ByBatch && batch%uint64(s.Of) != uint64(s.Place%s.Of)
}

// maxMachines is more than one key can have duels.
const maxMachines = 1 << 16

// ParseShare reads "2/3". The empty string is a machine alone.
func ParseShare(text string) (s Share, err error) {
	if text == "" {
		return s, nil
	}
	_, err = fmt.Sscanf(text, "%d/%d", &s.Place, &s.Of)
	if err != nil || s.Place < 1 || s.Place > s.Of || s.Of > maxMachines || text != fmt.Sprintf("%d/%d", s.Place, s.Of) {
		return Share{}, fmt.Errorf(`%q is not a share: write "2/3" for the second of three machines`, text)
	}
	return s, nil
}

// of returns the duels of a key that this machine takes first. Shares are equal runs in the
// order of the trace, so each machine reads only its own part of the journal, wherever the liars crowd.
func (s Share) of(g *game.State, owner game.Key) map[game.DuelID]bool {
	if s.Of < 2 || s.ByBatch {
		return nil
	}
	var duels []game.Duel
	for duel := range g.Duels() {
		if duel.Sides[0].Owner == owner || duel.Sides[1].Owner == owner {
			duels = append(duels, duel)
		}
	}
	return s.among(duels)
}

func (s Share) among(duels []game.Duel) map[game.DuelID]bool {
	slices.SortFunc(duels, func(a, b game.Duel) int {
		return cmp.Or(cmp.Compare(a.Batch, b.Batch), cmp.Compare(a.Start, b.Start), cmp.Compare(a.ID, b.ID))
	})
	own := map[game.DuelID]bool{}
	for _, duel := range duels[(s.Place-1)*len(duels)/s.Of : s.Place*len(duels)/s.Of] {
		own[duel.ID] = true
	}
	return own
}

// hurried is the time that a move of a machine's own share is given. A pass serves the moves that
// have up to twice the time of the most urgent, so it then leaves out those of other shares, unless they are pressing.
func hurried(left, block time.Duration) time.Duration { return min(left/3, left-block) }
