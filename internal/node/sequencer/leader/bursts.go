package leader

import (
	"hash/maphash"

	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
)

// Each gate foresees only what it has admitted itself, so bursts through several at once could fill
// the backlog, and have everybody refused. From burstBlocks on, the leader therefore refuses
// a key that has lately had burstShare of a block. The gates are stricter by then, once they know.
// That share falls to nothing as the backlog fills, so that many keys can do no more than one.
//
// Gates never learn what a transaction took beyond its fixed work. So the leader alone refuses
// a key that has lately had surplusShare of a block in that way, and from where they would begin.
const (
	burstBlocks   = backlog.MaxBlocks - 1
	burstShare    = 1.0 / 256
	surplusBlocks = backlog.MaxBlocks - backlog.PressureBlocks
	surplusShare  = 1.0 / 16
	// In a small block that share is a transaction or two, which is no burst.
	leastBurst = 16
	// Keys share counters, so many that all the light ones together add little to any.
	burstCounters = 1 << 14
)

var burstSeed = maphash.MakeSeed()

// bursts measures in blocks what has been accepted.
type bursts struct {
	block       backlog.Size
	used        [burstCounters]use
	uncommitted []turnLoad
	turn        float64 // what this one has added
	backlog     float64 // before that
}

// use is what a key has lately had, in all and as surplus work.
type use struct{ all, surplus float32 }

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
		b.used[i] = use{b.used[i].all / 2, b.used[i].surplus / 2}
	}
}

// of gives each of a run of burstCounters keys a counter of its own, from a secret place.
func (b *bursts) of(key uint64) *use {
	return &b.used[(maphash.Comparable(burstSeed, key/burstCounters)+key)%burstCounters]
}

// level returns the backlog with all that has been accepted.
func (b *bursts) level() float64 { return b.backlog + b.turn }

func (b *bursts) refuses(key uint64) bool {
	level := b.level()
	if level < surplusBlocks {
		return false
	}
	had, share := b.of(key), max(burstShare*(backlog.MaxBlocks-level), leastBurst/float64(b.block.Signatures))
	return had.surplus >= surplusShare || level >= burstBlocks && float64(had.all) >= share || level >= backlog.MaxBlocks
}

func (b *bursts) add(key uint64, size backlog.Size) {
	load := size.Per(b.block)
	b.turn += load
	b.of(key).all += float32(load)
}

// charge adds the surplus work of a turn that has ended. If that has committed, the log has counted it.
func (b *bursts) charge(w weighed) {
	var sum float64
	for _, s := range w.surpluses {
		load, had := float64(s.work)/float64(b.block.Work), b.of(s.key)
		had.all, had.surplus, sum = had.all+float32(load), had.surplus+float32(load), sum+load
	}
	for i := range b.uncommitted {
		if b.uncommitted[i].lastTicket == w.lastTicket {
			b.uncommitted[i].load += sum
			b.backlog += sum
		}
	}
}
