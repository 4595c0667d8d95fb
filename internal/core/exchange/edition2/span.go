package edition2

import "github.com/tidewell/quayside/internal/core/frame"

// A turn takes as long as its busiest group of markets, and then its busiest account, since one core makes all of that one's changes.
// Any turn's changes may be those of one maker, who signs nothing in it. They are quick for founding assets, so the width bounds them.
// A listed asset's balance is in an index, and can take most of the time of its operation. So most of such work counts as serial.

const (
	// LeastSpan pays for handing a turn to other cores, and for waiting for them.
	LeastSpan = 128
	// cancelAllSpan is added for each cancel-all, whose draw and search take longer than its one unit.
	cancelAllSpan = CancelWork - BaseWork
)

// Spread is what the spans of a chain's turns depend on.
type Spread struct {
	Width   uint32
	Founded uint16 // markets. Later ones are listed.
}

// groupLoad is what a turn has in one group of markets.
type groupLoad struct {
	work      uint32
	founding  uint32 // the part that no listed market can use
	hasListed bool
}

// SpanOf returns the least that a frame with a turn may declare, apart from young keys, and all the work that it counts for, which
// must not pass [frame.MaxFrameWork]. The entries are all the frame's, with their extras. Expired ones count, so no block changes it.
func SpanOf(s Spread, txs []frame.Entry, turn frame.Turn) (span, work uint32) {
	var groups [Groups]groupLoad
	var wide, tail uint32
	for i := range txs {
		switch tx := &txs[i]; {
		case i == turn.Txs:
			tail = FixedWork(tx) + tx.Extra + turn.Spare
		case i > turn.Txs:
			tail += FixedWork(tx) + tx.Extra
		case tx.Desk.IsMarket():
			groups[tx.Desk.Number()%Groups].add(tx, tx.Desk.Number() >= s.Founded, turn.Spare)
		default:
			wide += FixedWork(tx) + tx.Extra
		}
	}
	var busiest, listed uint32
	for n := range groups {
		g := &groups[n]
		busiest, wide, listed = max(busiest, g.work-serialPart(g.listed())), wide+g.work, listed+g.listed()
	}
	return tail + max(serialPart(listed)+max(busiest, (wide-listed+s.Width-1)/s.Width), LeastSpan), tail + wide
}

func serialPart(listed uint32) uint32 { return listed * 3 / 4 }

func (g *groupLoad) add(tx *frame.Entry, isListed bool, spare uint32) {
	if g.work == 0 {
		g.work = spare
	}
	fixed := FixedWork(tx) + uint32(tx.CancelAlls)*cancelAllSpan
	g.work += fixed + tx.Extra
	if isListed {
		g.hasListed = true
	} else {
		g.founding += fixed
	}
}

func (g *groupLoad) listed() uint32 {
	if g.hasListed {
		return g.work - g.founding
	}
	return 0
}
