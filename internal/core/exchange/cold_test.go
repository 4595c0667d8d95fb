package exchange_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/execute"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
)

const (
	coldAccounts, coldMakers = 3_000_000, 400_500
	coldBase, coldQuote      = 4, 8 // each is in a wallet cell of its own
	coldRoom                 = 1 << 25
	waveFrames               = 64
)

// stopwatch runs frames on one core as a verifier does, with events and waves.
type stopwatch struct {
	executor  *execute.Executor
	log       exchange.Recorder
	took      time.Duration
	ops, work int
}

func (s *stopwatch) run(b *testing.B, frames []frame.Placed, allOK bool) {
	authentic := slices.Repeat([]bool{true}, waveFrames)
	for wave := range slices.Chunk(frames, waveFrames) {
		s.log.Reset()
		start := time.Now()
		pieces := s.executor.Run(wave, authentic[:len(wave)], &s.log)
		s.took += time.Since(start)
		for _, piece := range pieces {
			piece.Discard()
		}
		for _, tx := range s.log.Txs {
			s.ops, s.work = s.ops+tx.Ops, s.work+int(tx.Work)
		}
		if allOK {
			require.Equal(b, []exchange.Outcome{exchange.OK}, slices.Compact(s.log.Outcomes))
		}
	}
}

func (s *stopwatch) measure(b *testing.B, name string, round func(b *testing.B)) {
	b.Run(name, func(b *testing.B) {
		s.took, s.ops, s.work = 0, 0, 0
		for range b.N {
			round(b)
		}
		b.ReportMetric(float64(s.took)/float64(s.ops), "ns/op")
		b.ReportMetric(float64(s.took)/float64(s.work), "ns/unit")
	})
}

// coldBook is 3.6 million asks, laid out so that nearly every read misses the cache: each
// maker's ids make the longest path that they can, and each order has a price of its own.
type coldBook struct {
	stopwatch
	random    *rand.Rand
	sequences []uint32
	maker     func(n int) int // the key that places the orders
}

// send has count accounts each send one operation, which may use that much work.
func (c *coldBook) send(b *testing.B, count, work int, from func(n int) int, op func() frame.Op) {
	var frames []frame.Placed
	for some := range slices.Chunk(c.random.Perm(count), min(frame.MaxSignatures, frame.MaxFrameWork/work)) {
		var txs [][]byte
		for _, n := range some {
			key := from(n)
			txs = append(txs, unsigned(uint64(key), uint64(c.sequences[key]), op()))
			c.sequences[key]++
		}
		frames = append(frames, sequenced(frame.MaxFrameWork, txs...))
	}
	c.run(b, frames, true)
}

// Makers are 7 apart, which leaves each a cell of its own.
func maker(n int) int { return 7 * n }
func taker(n int) int { return 7*n + 1 }

func (c *coldBook) asks(b *testing.B, id uint32, least, high uint64) {
	c.send(b, coldMakers, exchange.OrderWork+exchange.FillWork, c.maker, func() frame.Op {
		r := c.random
		return sell(id, least+(1+r.Uint64N(high))<<16+r.Uint64N(3)<<12+r.Uint64N(4)<<8+r.Uint64N(4)<<4+r.Uint64N(3), 1)
	})
}

func (c *coldBook) farAsks(b *testing.B, id uint32) { c.asks(b, id, 1<<31, 1<<15-1) }

// chains ends with order 0, at the bottom.
func (c *coldBook) chains(b *testing.B) {
	for digit := range 9 {
		c.farAsks(b, 1<<28>>(4*digit))
	}
}

func (c *coldBook) cancels(b *testing.B) {
	c.send(b, coldMakers, exchange.CancelWork, maker, func() frame.Op { return cancel(0) })
}

func (c *coldBook) fills(lots int) func(*testing.B) {
	take := with(frame.ImmediateOrCancel, buy(0, 1<<28, uint64(lots)))
	return func(b *testing.B) {
		c.asks(b, 0, 0, 1<<12-2)
		c.send(b, coldMakers/lots, exchange.OrderWork+lots*exchange.FillWork, taker, func() frame.Op { return take })
	}
}

func openCold(b *testing.B, edition uint32) *coldBook {
	setup := exchange.Setup{Edition: edition, Assets: coldQuote + 1, Room: exchange.Room{NewKeys: coldMakers, Orders: coldRoom, Outbox: 1}}
	setup.Markets = []exchange.Market{{Base: coldBase, Quote: coldQuote, Lot: 1, Tick: 1}}
	held := []exchange.Holding{{Asset: 1, Amount: 1}, {Asset: 2, Amount: 1}, {Asset: coldBase, Amount: funds}, {Asset: coldQuote, Amount: 4 * funds}}
	x := openWith(b, setup, slices.Repeat([][]exchange.Holding{held}, coldAccounts)...)
	c := &coldBook{random: rand.New(rand.NewPCG(1, 1)), sequences: make([]uint32, coldAccounts+coldMakers), maker: maker}
	c.executor = execute.NewLaned(x.host.State)
	return c
}

// BenchmarkColdBook is the slowest work that we know how to sustain. Give it -benchtime 2x.
func BenchmarkColdBook(b *testing.B) {
	for edition := range uint32(exchange.Edition + 1) {
		b.Run(fmt.Sprint("edition", edition), func(b *testing.B) {
			c := openCold(b, edition)
			c.measure(b, "transfers", func(b *testing.B) {
				c.send(b, coldAccounts/2, exchange.TransferWork, func(n int) int { return 2 * n }, func() frame.Op {
					return pay(c.random.Uint64N(coldAccounts), coldBase, 1)
				})
			})
			c.chains(b)
			c.measure(b, "cancels", func(b *testing.B) {
				c.cancels(b)
				c.farAsks(b, 0)
			})
			c.measure(b, "cancel-alls", func(b *testing.B) {
				c.send(b, coldMakers, exchange.BaseWork+9*exchange.CancelWork, maker, func() frame.Op { return cancelAll(0) })
				c.chains(b)
			})
			c.cancels(b)
			c.measure(b, "fills", c.fills(1))
			c.measure(b, "short-sweeps", c.fills(3))
			c.measure(b, "sweeps", c.fills(500))
		})
	}
}

// BenchmarkColdGrants is [BenchmarkColdBook] for makers that each trade under a grant. Give it -benchtime 2x.
func BenchmarkColdGrants(b *testing.B) {
	c := openCold(b, exchange.Edition)
	owners, n := make([]int, 0, coldMakers), 0
	c.send(b, coldMakers, 2*exchange.KeyWork, func(n int) int { owners = append(owners, maker(n)); return maker(n) }, func() frame.Op { return addKey(true) })
	for range 2 { // so that the keys are usable, and then not young
		c.run(b, []frame.Placed{{First: true}}, false)
	}
	grants := func(b *testing.B) {
		c.send(b, coldMakers, exchange.GrantWork+9*exchange.FillWork, func(i int) int { n = i; return owners[i] },
			func() frame.Op { return grant(uint64(coldAccounts+n), 1, 1<<40, 0) })
	}
	grants(b)
	c.maker = func(n int) int { return coldAccounts + n }
	c.chains(b)
	c.measure(b, "cancels", func(b *testing.B) {
		c.cancels(b)
		c.farAsks(b, 0)
	})
	c.measure(b, "cancel-alls", func(b *testing.B) {
		c.send(b, coldMakers, exchange.BaseWork+9*exchange.CancelWork, maker, func() frame.Op { return cancelAll(0) })
		c.chains(b)
	})
	c.measure(b, "new-grants", func(b *testing.B) {
		grants(b)
		took, ops, work := c.took, c.ops, c.work // the orders are measured above
		c.chains(b)
		c.took, c.ops, c.work = took, ops, work
	})
	c.measure(b, "replacements", func(b *testing.B) {
		c.send(b, coldMakers, exchange.ReplaceWork, c.maker, func() frame.Op { return replacing(sell(0, 1<<31+c.random.Uint64N(1<<31), 1)) })
	})
	c.cancels(b)
	c.measure(b, "fills", c.fills(1))
	c.measure(b, "sweeps", c.fills(500))
}

// BenchmarkMove moves a cold book to edition 1. Give it -benchtime 1x.
func BenchmarkMove(b *testing.B) {
	c := openCold(b, 0)
	c.chains(b)
	item := frame.UpgradeItem{Image: [32]byte{1}, DayBlocks: 1, ReferenceRoom: 1}
	c.took = 0
	c.run(b, slices.Repeat([]frame.Placed{{Kind: frame.Upgrade, Bytes: item.Append(nil)}}, exchange.MoveFrames(coldRoom)), false)
	b.ReportMetric(float64(c.took), "ns/op")
	c.cancels(b)
}

// BenchmarkHonestMix is the same measure for ordinary traffic. Give it -benchtime 2x.
func BenchmarkHonestMix(b *testing.B) {
	population := workload.NewPopulation(1, coldAccounts)
	generator, err := population.NewGenerator(workload.Config{Mix: workload.Exchange, Shards: 1})
	require.NoError(b, err)
	frames := make([]frame.Placed, 10_000)
	for i := range frames {
		frames[i].Bytes = generator.Frame(frame.MaxSignatures)
	}
	for edition := range uint32(exchange.Edition + 1) {
		new(stopwatch).runOn(b, edition, population, frames)
	}
}

func (s *stopwatch) runOn(b *testing.B, edition uint32, population *workload.Population, frames []frame.Placed) {
	s.measure(b, fmt.Sprint("edition", edition), func(b *testing.B) {
		store, setup := state.New(), workload.Setup()
		setup.Edition = edition
		_, err := exchange.Open(store, setup, population.Opening())
		require.NoError(b, err)
		warm := stopwatch{executor: execute.NewLaned(store)}
		warm.run(b, frames[:len(frames)/4], false)
		s.executor = warm.executor
		s.run(b, frames[len(frames)/4:], false)
	})
}
