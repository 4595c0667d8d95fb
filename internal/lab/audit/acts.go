package audit

import (
	"fmt"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
)

// history says which of a chain's histories a record's clients began in. A restore ends the signers, so they signed for no other.
type history struct {
	signingID frame.ChainID
	named     bool
	highest   uint64 // of the blocks that their answers name
	restores  []era.Era
}

func (h *history) collect(c Call) {
	switch response := c.Response.(type) {
	case *api.GetChainResponse:
		h.named = h.named || h.signingID.UnmarshalText([]byte(response.GetSigningId())) == nil // an earlier release names none, and means the chain's
	case positioned:
		h.highest = max(h.highest, response.GetPosition().GetHeight())
	case interface{ GetHeight() uint64 }:
		h.highest = max(h.highest, response.GetHeight())
	}
}

// check refuses to judge answers against blocks that have taken the place of theirs.
func (h *history) check() error {
	for _, e := range h.restores {
		if e.SigningID.Follows(h.signingID, e.Chain) && e.First <= h.highest {
			return fmt.Errorf("the record has answers from block %d, and restore %d has since given up those from %d on; only blocks that were fetched before it can judge them",
				h.highest, e.Number, e.First)
		}
	}
	return nil
}

// restore voids the game, drops the forced transactions that wait, returns the deposits to a key, and gives the other deposits a block more.
func (j *judge) restore(b Block) {
	if slices.ContainsFunc(b.Game, func(e game.Event) bool { _, is := e.(game.Voided); return is }) { // as a move does too
		j.game.void()
	}
	if b.Era == nil || b.Era.Kind != era.Restore {
		return
	}
	j.seen.restores = append(j.seen.restores, *b.Era)
	m := &j.money
	for i := range m.inbox {
		m.inbox[i].since++
	}
	m.inbox = slices.DeleteFunc(m.inbox, func(w waiting) bool {
		returned := w.forced == nil && w.deposit.Account == frame.NewAccount
		if returned {
			m.paidOut[w.deposit.Asset] += w.deposit.Amount
		}
		return returned || w.forced != nil
	})
	m.marked = m.placed
}

// void forgets every undecided backing. The stakes are then released whole, whatever they backed.
func (d *disputes) void() {
	clear(d.lied)
	for _, b := range d.batches[d.final+1:] {
		b.opened, b.backers, b.restarts = 0, nil, 0
	}
}
