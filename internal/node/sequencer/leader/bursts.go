package leader

import (
	"hash/maphash"

	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
)

// Each gate foresees only what it has admitted itself, so bursts through several at once could fill
// the backlog, and have everybody refused. From burstBlocks on, the leader therefore refuses
// a key that has lately had burstShare of a block. The gates are stricter by then, once they know.
const (
	burstBlocks = backlog.MaxBlocks - 1
	burstShare  = 1.0 / 256
	// In a small block that share is a transaction or two, which is no burst.
	leastBurst = 16
	// Keys share counters, so many that all the light ones together add little to any.
	burstCounters = 1 << 14
)

var burstSeed = maphash.MakeSeed()

// bursts measures in blocks what has been accepted.
type bursts struct {
	block       backlog.Size
	used        [burstCounters]float32
	uncommitted []turnLoad
	turn        float64 // what this one has added
	backlog     float64 // before that
}

type turnLoad struct {
	lastTicket uint64
	load       float64
}

// begin starts a turn, given the last ticket of the one before.
func (b *bursts) begin(lastTicket uint64, log *backlog.Log, block backlog.Size) {
	if b.turn > 0 {
		b.uncommitted = append(b.uncommitted, turnLoad{lastTicket, b.turn})
	}
	for len(b.uncommitted) > 0 && b.uncommitted[0].lastTicket <= log.Tickets {
		b.uncommitted = b.uncommitted[1:]
	}
	b.block, b.turn, b.backlog = block, 0, log.Size.Per(block)
	for _, t := range b.uncommitted {
		b.backlog += t.load
	}
}

// fade is called for each block.
func (b *bursts) fade() {
	for i := range b.used {
		b.used[i] /= 2
	}
}

func (b *bursts) of(key uint64) *float32 {
	return &b.used[maphash.Comparable(burstSeed, key)%burstCounters]
}

func (b *bursts) refuses(key uint64) bool {
	return b.backlog+b.turn >= burstBlocks && *b.of(key) >= max(burstShare, leastBurst/float32(b.block.Signatures))
}

func (b *bursts) add(key uint64, size backlog.Size) {
	load := size.Per(b.block)
	b.turn += load
	*b.of(key) += float32(load)
}
