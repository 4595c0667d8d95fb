package leader

import (
	"github.com/tidewell/quayside/internal/core/hint"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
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
	// pageKeys have their counters made together, at 12 bytes each. The key table's limit bounds them all.
	pageKeys = keysPerPage
)

// bursts measures in blocks what has been accepted.
type bursts struct {
	block       backlog.Size
	used        []*[pageKeys]use // by key
	blocks      uint32           // how many have come
	uncommitted []turnLoad
	turn        float64 // what this one has added
	backlog     float64 // before that
}

// use is what a key has lately had, in all and as surplus work.
type use struct {
	all, surplus float32
	blocks       uint32 // as of which it has faded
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

// fade is called for each block, which halves every key's use.
func (b *bursts) fade() { b.blocks++ }

// of returns the counter of a key that is in the key table.
func (b *bursts) of(key uint64) *use {
	page := int(key / pageKeys)
	for len(b.used) <= page {
		b.used = append(b.used, nil)
	}
	if b.used[page] == nil {
		b.used[page] = new([pageKeys]use)
	}
	had := &b.used[page][key%pageKeys]
	if age := b.blocks - had.blocks; age > 0 {
		left := 1 / float32(uint64(1)<<min(age, 62))
		*had = use{had.all * left, had.surplus * left, b.blocks}
	}
	return had
}

// fetch starts to bring the counters of some transactions' keys into the cache.
func (b *bursts) fetch(txs []job.Tx) {
	for i := range txs {
		if page := txs[i].Key / pageKeys; page < uint64(len(b.used)) && b.used[page] != nil {
			hint.WillRead(b.used[page][txs[i].Key%pageKeys:][:1])
		}
	}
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
