package hostile

import (
	"cmp"
	"fmt"
	"math"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/execute"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
)

// fits has each row of edition 4's prices, and the attacks that set it. Those have few steps of a later row. The first is the unit
// itself, which all that is not plain pays for each unit of its work. A signature has no price, and its time is for setting the caps.
var fits = []struct {
	row     string
	attacks []Attack
}{
	{"unit", []Attack{Depths, Ghosts}},
	{"payment", []Attack{Transfers}},
	{"order or cancel", []Attack{Stubs, Gaps}},
	{"deep", []Attack{Combs}},
	{"signature", []Attack{Signatures, Tips, Tines, Prongs, Harrows}},
	{"granted", []Attack{Rakes}},
	{"fill", []Attack{Picks}},
	{"removal", []Attack{Queues}},
	{"far", []Attack{Singles}},
	{"replace", []Attack{Replaces}},
	{"", []Attack{Misses, Duds, Reaps, Alms, References, Earmarks, Releases}}, // which the rows above must cover
}

// spending is what some blocks took, and their steps by row.
type spending struct {
	took                   time.Duration
	declared, txs, journal float64
	steps                  map[string]float64
}

func (s *spending) add(prices exchange.Prices, d *draft) {
	s.declared, s.txs = s.declared+float64(d.work), s.txs+float64(len(d.bodies))
	s.steps["signature"] += float64(len(d.bodies))
	plain := false
	for _, body := range d.bodies {
		tx, _ := frame.ParseBody(body)
		if plain = prices.IsPlain(&tx.Entry); plain {
			s.steps["unit"] += float64(tx.CancelAlls)
			s.steps["order or cancel"] += float64(tx.Orders + tx.Cancels)
			s.steps["replace"] += float64(tx.Replacements)
			s.steps["payment"] += float64(uint16(tx.Ops) - tx.Orders - tx.Cancels - tx.Replacements - tx.CancelAlls)
		}
	}
	if !plain {
		s.steps["unit"] += float64(d.work)
		return
	}
	for row, count := range map[string]int{"fill": d.counted.fills, "far": d.counted.far, "removal": d.counted.removals, "deep": d.counted.deep, "granted": d.counted.granted} {
		s.steps[row] += float64(count)
	}
}

// BenchmarkPrices fits edition 4's prices to the executor's time. Each row gets the most nanoseconds that one of its attacks leaves
// unexplained by the rows before. It then says how long the slowest block would take at the prices in force, for each transaction
// of the exchange mix that it has the room for.
//
// An attack that fills and empties the books is timed over one whole round. Any other is timed for as many blocks as -benchtime says,
// once it is built, and the fastest counts, since a machine's other work only ever slows one.
func BenchmarkPrices(b *testing.B) {
	cfg := Config{Population: workload.NewPopulation(1, *benchAccounts), Setup: workload.Setup(), Resting: math.MaxInt, Swell: *benchSwell, Seed: 1}
	cfg.Setup.Edition, cfg.ForgedEvery = exchange.Draft, 1
	fitted := map[string]float64{}
	var slowest float64 // for a unit
	for _, fit := range fits {
		for _, cfg.Attack = range fit.attacks {
			b.Run(string(cfg.Attack), func(b *testing.B) {
				s := spend(b, cfg)
				left := float64(s.took)
				for row, count := range s.steps {
					if row != fit.row {
						left -= fitted[row] * count
					}
				}
				fitted[fit.row], slowest = max(fitted[fit.row], left/s.steps[fit.row]), max(slowest, s.perUnit())
				s.report(b)
			})
		}
	}
	for _, skew := range []workload.Skew{workload.Zipf, workload.Hot} {
		b.Run("ordinary-"+string(skew), func(b *testing.B) {
			s := spendHonestly(b, cfg, skew)
			s.report(b)
			b.ReportMetric(slowest*s.declared/s.txs, "slowest-ns/tx")
		})
	}
	for _, fit := range fits[:len(fits)-1] {
		fmt.Printf("%-16s %5.0f ns  %5.2f units\n", fit.row, fitted[fit.row], fitted[fit.row]/fitted["unit"])
	}
}

func (s spending) perUnit() float64 { return float64(s.took) / s.declared }

// fastest returns the block that took the least for a unit.
func fastest(b *testing.B, block func(*spending)) spending {
	var all []spending
	for b.Loop() {
		s := spending{steps: map[string]float64{}}
		block(&s)
		all = append(all, s)
	}
	return slices.MinFunc(all, func(x, y spending) int { return cmp.Compare(x.perUnit(), y.perUnit()) })
}

func (s spending) report(b *testing.B) {
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(s.perUnit(), "ns/unit")
	b.ReportMetric(float64(s.took)/s.txs, "ns/tx")
	b.ReportMetric(s.journal/s.declared, "journal-B/unit")
	b.ReportMetric(s.declared/s.txs, "units/tx")
}

func opened(b *testing.B, cfg Config) *state.Store {
	debug.FreeOSMemory()
	store := state.New()
	b.Cleanup(store.Release)
	_, err := exchange.Open(store, cfg.Setup, cfg.Population.Opening())
	require.NoError(b, err)
	return store
}

func spend(b *testing.B, cfg Config) spending {
	const blockWork = 1_500_000
	o, err := New(cfg)
	require.NoError(b, err)
	store := opened(b, cfg)
	require.NoError(b, o.Prepare(b.Context(), store))
	x, height := execute.NewLaned(store), uint64(2)
	x.Cores = 2
	var recorder exchange.Recorder
	block := func(s *spending) {
		o.drafts, o.left = nil, room{ledger.Load{Frames: math.MaxInt, Signatures: math.MaxInt, Work: blockWork}, math.MaxInt}
		o.spendWork()
		height++
		took, journal := timeDrafts(x, o.drafts, height, &recorder)
		s.took, s.journal = s.took+took, s.journal+float64(journal)
		for i := range o.drafts {
			s.add(o.prices, &o.drafts[i])
		}
	}
	whole := spending{steps: map[string]float64{}}
	block(&whole)
	if cfg.Attack == Queues || cfg.Attack == Singles {
		for emptied := false; !emptied || o.books.phase != filling; block(&whole) {
			emptied = emptied || o.books.phase == emptying
		}
		for b.Loop() {
		}
		return whole
	}
	dealers, _ := o.combShape()
	for len(o.combs.built) > 0 && o.combs.built[0] < dealers*(cfg.Attack.teeth()-1) || o.Unfinished() || cfg.Attack == Replaces && o.books.phase == filling {
		block(&whole)
	}
	return fastest(b, block)
}

// spendHonestly declares for the exchange mix what a sequencer would at its caps: what each transaction used, and a fill for each frame.
func spendHonestly(b *testing.B, cfg Config, skew workload.Skew) spending {
	const blockFrames = 2000
	generator, err := cfg.Population.NewGenerator(workload.Config{Mix: workload.Exchange, Skew: skew, Edition: exchange.Draft})
	require.NoError(b, err)
	x, prices := execute.NewLaned(opened(b, cfg)), exchange.PricesOf(cfg.Setup)
	x.Cores = 2
	var recorder exchange.Recorder
	block := func(s *spending) {
		drafts := make([]draft, blockFrames)
		var entries []frame.Entry
		for i := range drafts {
			for range frame.MaxSignatures {
				tx, _ := frame.ParseTx(generator.Next(nil).Bytes)
				drafts[i].bodies, entries = append(drafts[i].bodies, tx.Body), append(entries, tx.Entry)
			}
			drafts[i].work = frame.SafeFrameWork
		}
		took, journal := timeDrafts(x, drafts, 2, &recorder)
		s.journal += float64(journal)
		s.took, s.txs, s.declared = s.took+took, s.txs+float64(len(entries)), s.declared+blockFrames*exchange.FillWork
		for i := range entries {
			s.declared += float64(exchange.WorkToDeclare(&recorder, &entries[i], &recorder.Txs[i])) - float64(prices.Rebate(&entries[i]))/exchange.Parts
		}
	}
	block(new(spending))
	return fastest(b, block)
}
