package posted

import "github.com/tidewell/quayside/internal/core/exchange"

// nearBlocks is further than the posted state of a leader falls behind its head.
const nearBlocks = 16

// NearSwitches returns the last block of each dead man's switch that trips soon after block Ran or a later one, by account. It must not be changed.
func (v *View) NearSwitches() map[uint64]uint64 { return *v.switches.Load() }

// noteSwitches reads the state after the block at height.
func (v *View) noteSwitches(cells exchange.View, height uint64) {
	near := map[uint64]uint64{}
	for account, lastBlock := range cells.Switches() {
		if lastBlock >= height && lastBlock <= height+nearBlocks {
			near[account] = lastBlock
		}
	}
	v.switches.Store(&near)
}
