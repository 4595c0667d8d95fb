package machine

import (
	"cmp"
	"slices"

	"github.com/tidewell/quayside/internal/core/machine/riscv"
	"github.com/tidewell/quayside/internal/core/state"
)

// Patch is a lie about the effect of one step, for testing the dispute game.
// A patched run is true up to that step, and true to its lie from then on, so
// bisection must find exactly that step.
type Patch struct {
	step  uint32
	apply func(*machine)
}

// Tampered returns the same frame with more patches. If they lead the rules to
// a cell outside the witness, its methods return a [MissingCellError].
func (r *Run) Tampered(patches ...Patch) *Run {
	tampered := *r
	tampered.patches = slices.Concat(r.patches, patches)
	slices.SortStableFunc(tampered.patches, func(a, b Patch) int { return cmp.Compare(a.step, b.step) })
	tampered.bookmarks = new(bookmarks)
	return &tampered
}

// WriteCell makes a step also write a cell. At a StoreCell step, with that
// call's index, it alters what is written. It works in padding too.
func WriteCell(step uint32, i state.Index, value state.Cell) Patch {
	return Patch{step, func(m *machine) {
		m.world.setCell(i, &value)
		if m.phase != running {
			m.result = m.world.root()
		}
	}}
}

// SetRegister makes a step leave value in a register, from 1 to 31.
func SetRegister(step uint32, register uint8, value uint64) Patch {
	return Patch{step, func(m *machine) { m.x[register] = value }}
}

// ForceVerdict sets the answer of a CheckSignature, CheckKey or PointMulAdd step.
func ForceVerdict(step uint32, verdict bool) Patch { return SetRegister(step, riscv.A0, flag(verdict)) }
