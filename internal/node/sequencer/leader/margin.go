package leader

import (
	"math"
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
	return max(work, min(frame.TxWork, exchange.FixedWork(tx)+uint32(tx.Orders)*exchange.FillWork)) - work
}

type margins struct {
	blockTime time.Duration

	recent float64 // work in about the last block time, with its orders' margins
	at     time.Time
}

// grant returns the margin for a frame that uses work, while a block takes blockWork.
func (m *margins) grant(work, wanted uint32, blockWork uint64, now time.Time) uint32 {
	m.recent = m.recent*math.Exp(-float64(now.Sub(m.at))/float64(m.blockTime)) + float64(work)
	m.at = now
	room := min(1, max(0, (tightShare-m.recent/float64(blockWork))/(tightShare-roomyShare)))
	m.recent += room * float64(wanted-maxMargin)
	return minMargin + uint32(room*float64(wanted-minMargin))
}
