package exchange

import (
	"encoding/binary"

	"github.com/tidewell/quayside/internal/core/state"
)

// MoveCell is empty unless a move is under way.
const MoveCell = state.Index(3)

// BookCells returns how many order and book cells have ever been used, and how many are in use.
func (v View) BookCells() (used, live int) {
	word := func(index state.Index, at int) int {
		return int(binary.LittleEndian.Uint32(v.shared.Store.Get(index)[at:]))
	}
	for pool, region := range []state.Index{4 << state.RegionBits, 5 << state.RegionBits} {
		last := word(CountersCell, 32+12*pool)
		used, live = used+last, live+last
		for at := word(CountersCell, 36+12*pool); at != 0; at = word(region+state.Index(at), 0) {
			live--
		}
	}
	const markets, marketCells, listed = state.Index(256), 1<<28 - 1<<19 + 67, 15
	for number := range state.Index(len(v.Setup().Markets)) {
		pooled, spares := word(markets+number, 40), word(markets+number, 32)>>16
		used, live = used+pooled, live+pooled
		for at := word(markets+number, 36); at != 0; spares = listed {
			live -= 1 + spares
			at = word(9<<state.RegionBits+number*marketCells+state.Index(at), 4*listed)
		}
	}
	return used, live
}
