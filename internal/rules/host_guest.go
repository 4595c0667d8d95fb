//go:build guest

package rules

import "github.com/tidewell/quayside/internal/machine/hostcall"

// Host is the rules' only way to the outside. In the guest each method is one host call.
type Host struct{}

// Load copies a cell out of the state.
func (*Host) Load(index uint64, c *[64]byte) { hostcall.LoadCell(index, c) }

// Store copies a cell into the state.
func (*Host) Store(index uint64, c *[64]byte) { hostcall.StoreCell(index, c) }

// UsableKey reports whether key is a point of the curve and not of small order.
func (*Host) UsableKey(key *[32]byte) bool { return hostcall.CheckKey(key) }

// BeginTx labels the following steps with their transaction, for the dispute viewer.
func (*Host) BeginTx(index int) { hostcall.Label(index + 1) }

// editionOf need not look, since an upgrade's frame names the image that runs it.
func editionOf(*[32]byte) uint32 { return Edition }
