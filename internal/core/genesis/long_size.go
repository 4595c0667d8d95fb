package genesis

import (
	"fmt"
	"strings"

	"github.com/tidewell/quayside/internal/core/frame"
)

// pricedEdition is the first whose frames declare a price in place of their gas, and which ignores a width.
const pricedEdition = 4

// longInboxWork is within a quarter of the smallest long caps.
const longInboxWork = 32 * frame.TxWork

// longSweepGB is a verifier's memory for reading journals as fast as a long window needs.
const longSweepGB = 2

// LongSizes lists a long window's named caps under an edition of the rules, the smallest first. Each is its own floor, since a
// brake reaches back only minutes. No drill can fill a week, so docs/operators/sizing.md scales the machines that they need.
func LongSizes(edition uint32) []Size {
	size := func(name string, signatures int, work uint64, bytes int) Size {
		return Size{Name: name, Floor: Floor{Frames: 5632, Signatures: signatures, Work: work, Bytes: bytes}}
	}
	if edition < pricedEdition {
		return []Size{size("55k", 111_024, 850_000, 12<<20)}
	}
	return []Size{size("100k", 210_000, 560_000, 12<<20), size("200k", 420_000, 1_120_000, 20<<20)}
}

// LargestLongSize returns the last of [LongSizes], which a new chain gets.
func LargestLongSize(edition uint32) Size {
	sizes := LongSizes(edition)
	return sizes[len(sizes)-1]
}

// LongSizeNamed finds one. Earlier releases called the smallest 110k, and halved that.
func LongSizeNamed(edition uint32, name string) (Size, error) {
	var names []string
	for i, size := range LongSizes(edition) {
		if strings.EqualFold(size.Name, name) || i == 0 && strings.EqualFold(name, "110k") {
			return size, nil
		}
		names = append(names, size.Name)
	}
	return Size{}, fmt.Errorf("under edition %d, a long window has no caps named %q; choose from %s", edition, name, strings.Join(names, ", "))
}

// UseLongSize is [Limits.UseSize] for one of [LongSizes].
func (l *Limits) UseLongSize(s Size) {
	l.InboxWork = min(l.InboxWork, longInboxWork)
	l.UseSize(s)
}

// MostWork returns the most that a block can do under an edition, with turns if that has them.
func (l Limits) MostWork(edition uint32) uint64 {
	if edition < pricedEdition {
		return l.BlockWork * uint64(max(l.Width, 1))
	}
	return l.BlockWork
}

// MostJournalBytes returns how much a block can add to a verifier's journals. That is about a sixth above the attack
// bales, whose makers could be richer and more. See journal/long-window.md.
func (l Limits) MostJournalBytes(edition uint32) uint64 {
	const perGas, perPrice = 20, 35
	if edition < pricedEdition {
		return perGas * l.MostWork(edition)
	}
	return perPrice * l.MostWork(edition)
}
