package rules_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/rules"
)

const coldAccounts, coldChain = 200_000, 16

// coldBook is 3.2 million asks, laid out so that nearly every read misses the
// cache: each account's tree is a chain, and each order has its own level.
type coldBook struct {
	*exchange
	random *rand.Rand
}

// everyone returns frames in which each account, in random order, sends one operation.
func (c *coldBook) everyone(op func() frame.Op) (frames []frame.Placed) {
	for keys := range slices.Chunk(c.random.Perm(coldAccounts), frame.MaxSignatures) {
		var txs [][]byte
		for _, key := range keys {
			txs = append(txs, c.next(uint64(key), op()))
		}
		frames = append(frames, sequenced(frame.MaxFrameWork, txs...))
	}
	return frames
}

// asks gives each account one order, at a random one of 2^31 prices.
func (c *coldBook) asks(id uint32, least uint64) []frame.Placed {
	return c.everyone(func() frame.Op { return sell(id, least+c.random.Uint64N(1<<31-1), 1) })
}

func (c *coldBook) run(b *testing.B, frames []frame.Placed) (work int) {
	b.StartTimer()
	defer b.StopTimer()
	for _, p := range frames {
		c.apply(p)
		for _, tx := range c.log.Txs {
			work += int(tx.Work)
		}
	}
	return work
}

// BenchmarkColdBook is the slowest work that we know how to sustain: remove an
// order from every account's chain, and place it again.
func BenchmarkColdBook(b *testing.B) {
	rich := []rules.Holding{{Asset: usd, Amount: funds}, {Asset: credit, Amount: funds}}
	x := openWith(b, testSetup, slices.Repeat([][]rules.Holding{rich}, coldAccounts)...)
	c := coldBook{exchange: x, random: rand.New(rand.NewPCG(1, 1))}
	const near, far, leaf = 1, 1 << 31, (coldChain - 1) << 28
	for n := range uint32(coldChain) {
		c.run(b, c.asks(n<<28, far))
	}
	var root uint32
	rounds := func(round func(b *testing.B) int) func(*testing.B) {
		return func(b *testing.B) {
			b.StopTimer()
			work := 0
			for range b.N {
				work += round(b)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(work), "ns/unit")
		}
	}
	b.Run("cancels", rounds(func(b *testing.B) int {
		work := c.run(b, c.everyone(func() frame.Op { return cancel(root) })) + c.run(b, c.asks(root, far))
		root ^= leaf // the leaf took the root's place
		return work
	}))
	c.run(b, c.everyone(func() frame.Op { return cancel(root ^ leaf) }))
	b.Run("fills", rounds(func(b *testing.B) int {
		take := with(frame.ImmediateOrCancel, buy(1, far-1, 1))
		return c.run(b, c.asks(root^leaf, near)) + c.run(b, c.everyone(func() frame.Op { return take }))
	}))
}
