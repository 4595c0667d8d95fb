package leader

import (
	"time"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// A frame declares a margin of work for fills that the preview did not foresee: maxMargin,
// and more for its orders. It counts against the block's cap, used or not, so it shrinks to
// minMargin as the load grows from roomyShare of that cap to tightShare.
const (
	maxMargin  = 16 * exchange.FillWork
	minMargin  = exchange.FillWork
	roomyShare = 0.5
	tightShare = 0.85
)

// marginOf returns what a transaction that was seen to use work lacks for each of its orders to meet another, or to rest anywhere.
func marginOf(tx *frame.Entry, work uint32) uint32 {
	return max(work, min(frame.TxWork, exchange.FixedWork(tx)+uint32(tx.Orders+tx.Replacements)*exchange.FillWork)) - work
}

type margins struct {
	recent fading // declared work, with its orders' margins
}

// room returns the share of its margin that a frame which uses work can have, while a block takes blockWork.
func (m *margins) room(work, wanted uint32, blockWork uint64, now time.Time) float64 {
	recent := m.recent.add(float64(work), now)
	room := min(1, max(0, (tightShare-recent/float64(blockWork))/(tightShare-roomyShare)))
	m.recent.add(room*float64(wanted-maxMargin), now)
	return room
}

func granted(wanted uint32, room float64) uint32 {
	return minMargin + uint32(room*float64(wanted-minMargin))
}

// appendExtras appends what no other transaction of a frame may take from each: the work that it was
// seen to need, and its share of the margin. Together they leave the frame at least minMargin for anybody.
func appendExtras(extras []uint32, txs []frame.Tx, work []uint32, room float64) []uint32 {
	for i := range txs {
		tx := &txs[i].Entry
		extras = append(extras, work[i]-exchange.FixedWork(tx)+uint32(room*float64(marginOf(tx, work[i]))))
	}
	return extras
}
