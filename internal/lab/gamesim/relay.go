package gamesim

import (
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/merkle"
)

var relayKey = game.Key{0xfd}

// playRelay has a silent liar come late in each window of batch 1, and reports whether that goes on.
// The one before it must move first, so it loses on the clock and the window restarts.
// Everybody else starts in the relay's last window, as if batch 1 had been sealed just before it.
func (m *sim) playRelay() (running bool) {
	if m.Relay == 0 || m.relayEnded != 0 {
		return false
	}
	fork, open := m.state.Fork(m.periodOf(1), m.toy.Root(0))
	sent := len(m.state.StakesOf(relayKey))
	if sent > m.Relay && fork.Live == 1 {
		m.relayEnded = fork.Opened - 1
		return false
	}
	if sent <= m.Relay && (!open || fork.Live == 1 && m.state.Height() >= fork.Opened+m.Params.Early()) {
		entry := game.Entry{Batch: m.periodOf(1), Parent: m.toy.Root(0), Root: merkle.Hash{0xfd, byte(sent)}}
		_ = m.send(relayKey, &game.Back{Tag: uint32(sent), Amount: m.Params.MinBond, Until: m.state.Height() + m.Params.Life(), Entries: []game.Entry{entry}})
	}
	return true
}
