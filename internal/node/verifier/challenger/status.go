package challenger

import (
	"cmp"
	"fmt"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/ledger"
)

// NoSpareBond starts the text of [Status.Spare]. One bond is enough to win, so it is only advice.
const NoSpareBond = "this node has no second bond"

// Status is a challenger's part in the game, after a block.
type Status struct {
	Owner    game.Key
	Staked   uint64 // its stake that is not out, or 0
	CanStake bool   // what it may lock pays for a new stake, and nothing else stops it
	Limit    uint64 // the most that it may lock as one stake, or 0 for any amount
	NextTag  uint32
	// Debt and BarredFrom are those of its stake, as in [game.Stake].
	Debt, BarredFrom uint64

	Duels, MovesDue int
	ClockLeft       uint64 // the fewest blocks on any of its clocks, if it has a duel
	Allowance       Allowance

	Trouble  string // why it cannot back the true roots
	Spare    string // why it could not replace its stake
	Delay    string // why its moves are slower than the game allows for
	Shortage string // why its machine could not fight a duel; the node fills this in
	Slowness string // why it could not keep up with the caps; likewise

	RecentDelay string // Delay, or one that ended a moment ago; a [Challenger] fills this in
}

// Status describes the key as of the last block observed.
func (s *Scheduler) Status(state *ledger.State) Status {
	g := state.Game()
	params, funds := g.Params(), s.funds(state)
	status := Status{Owner: s.owner, Limit: s.limit, Trouble: cmp.Or(s.trouble, lacksNextImage(state), s.shortOfNextBond(state))}
	status.CanStake = funds >= params.MinBond && s.trouble == ""
	stake, staked := player.Current(g, s.owner)
	status.Staked, status.Debt, status.BarredFrom, status.NextTag = stake.Amount, stake.Debt, stake.BarredFrom, player.NextTag(g, s.owner)
	if staked && status.Trouble == "" {
		status.Spare = s.shortOf(state, params.MinBond, funds, NoSpareBond+", so it could not stake again after a lost clock or a debt for braking")
	}

	status.Allowance = allowanceOf(state, stake.ID)
	least := params.Clock + params.Long.Allowance
	for duel := range g.Duels() {
		for i, side := range duel.Sides {
			if side.Owner != s.owner {
				continue
			}
			status.Duels++
			if i == duel.Depth%2 {
				status.MovesDue++
			}
			least = min(least, duel.ClockLeft(params, i, state.Height()))
		}
	}
	if status.Duels > 0 {
		status.ClockLeft, status.Delay = least, cmp.Or(slowSend(s.slowestSend), s.delay(state))
	}
	s.slowestSend = 0
	return status
}

func slowSend(blocks uint64) string {
	if blocks < game.Reaction {
		return ""
	}
	return fmt.Sprintf("this node's moves took %d blocks to reach a ledger node: its link to the ledger is down, or too thin for this dispute", blocks)
}

// delay names the link that is costing the key its clocks, if one is. The game
// allows [game.Reaction] blocks to see a turn and answer it, and a bounded wait in the pools.
func (s *Scheduler) delay(state *ledger.State) string {
	if s.sendBlocks >= game.Reaction {
		return slowSend(s.sendBlocks)
	}
	if s.falling { // one that is catching up after a start is not
		return fmt.Sprintf("this node sees its turns %d blocks late: its link from the ledger is too thin for this dispute, "+
			"or its replay is far behind", s.behind)
	}
	allowed := game.Reaction + state.Game().Params().MaxWait(state.Terms().Ledger(len(state.Validators())))
	for _, m := range s.due {
		if m.signed != nil && m.readyAt+allowed < state.Height() {
			return fmt.Sprintf("a move has been on its way for %d blocks, where the game allows for %d: this node cannot reach "+
				"every validator, or their links are too thin for this dispute", state.Height()-m.readyAt, allowed)
		}
	}
	return ""
}
