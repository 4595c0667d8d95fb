package leader

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
)

// A batch starts as soon as the log can take it. The leader gives that up only when the block's room calls for it.
const (
	// longestGather is the most that a batch waits after the last.
	longestGather = 4 * time.Millisecond
	// Batches are gathered while short frames, which could not be joined, waste from leastWaste to mostWaste of a block.
	leastWaste, mostWaste = 1.0 / 16, 3.0 / 16
)

// fading is a sum over about the last span of time.
type fading struct {
	span time.Duration
	sum  float64
	at   time.Time
}

// add returns the new sum.
func (f *fading) add(amount float64, now time.Time) float64 {
	if now.After(f.at) {
		f.sum, f.at = f.sum*math.Exp(-float64(now.Sub(f.at))/float64(f.span)), now
	}
	f.sum += amount
	return f.sum
}

// pace is what the builder has seen of the load, and what it therefore asks of the session.
type pace struct {
	excess fading       // frames, beyond what full ones would need
	gather atomic.Int64 // the time from one batch to the next
}

func newPace(o *Options) *pace { return &pace{excess: fading{span: o.Genesis.BlockTime()}} }

func (p *pace) wrote(size backlog.Size, now time.Time) {
	p.excess.add(1-float64(size.Signatures)/frame.MaxSignatures, now)
}

func (p *pace) joined(frames int, now time.Time) { p.excess.add(float64(1-frames), now) }

func (p *pace) set(block backlog.Size, now time.Time) {
	waste := p.excess.add(0, now) * emptyFrame.Per(block)
	share := min(1, max(0, (waste-leastWaste)/(mostWaste-leastWaste)))
	p.gather.Store(int64(share * float64(longestGather)))
}

// emptyFrame is what a frame takes of a block, apart from its transactions.
var emptyFrame = backlog.Size{Bytes: frame.Overhead, Frames: 1, Work: maxMargin}

// mostAt returns how many transactions a batch may take under [Options.Rate].
func mostAt(rate uint64) int {
	if rate == 0 {
		return maxBatchTxs
	}
	return min(maxBatchTxs, 1+int(float64(rate)*longestGather.Seconds()))
}

// stayUnder returns once a batch of so many, which began then, is no faster than rate.
func (s *session) stayUnder(rate uint64, txs int, began time.Time) {
	if rate > 0 {
		s.timer.Wait("slower_runs")
		time.Sleep(time.Duration(txs)*time.Second/time.Duration(rate) - time.Since(began))
	}
}
