package game_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/merkle"
)

var sevenValidators = game.Ledger{Slots: 200, Validators: 7, BatchBlocks: 15}

// longTable has two periods, of batches 1 to 3 and 4 to 5. Hal backs both, and Lia a false root of the first.
func longTable(t testing.TB) *table {
	p := small
	p.Window, p.Splits = 200, 3
	p.Long = game.Long{Period: 60, Batches: 4, Allowance: 70, Early: 100, Round: 40}
	g := newTable(t, p, 0)
	g.EndPeriod(3)
	g.EndPeriod(5)
	first := game.Entry{Batch: 3, Parent: g.toy.Root(0), Root: g.toy.Root(3)}
	g.apply(hal, backingOf(first, game.Entry{Batch: 5, Parent: first.Root, Root: g.toy.Root(5)}))
	g.apply(lia, backingOf(game.Entry{Batch: 3, Parent: first.Parent, Root: merkle.Hash{1}}))
	g.end()
	return g
}

func backingOf(entries ...game.Entry) *game.Back {
	return &game.Back{Amount: bond, Until: 1 << 20, Entries: entries}
}

func TestOnlyWholePeriodsCanBeBacked(t *testing.T) { // R14
	g := longTable(t)
	entry := func(parent, batch uint64) game.Entry {
		return game.Entry{Batch: batch, Parent: g.toy.Root(parent), Root: g.toy.Root(batch)}
	}
	g.refuse(mia, backingOf(entry(0, 2)), game.ErrBatch)
	g.refuse(mia, backingOf(entry(0, 3), entry(3, 4)), game.ErrBatch)
	g.refuse(mia, backingOf(entry(0, 3), entry(3, 5), entry(5, 6)), game.ErrBatch)
	g.refuse(mia, backingOf(entry(0, 3), entry(3, 3)), game.ErrMalformed)
	g.refuse(mia, backingOf(entry(3, 5)), game.ErrParent)
}

func TestALieInThePaddingLosesToAnEmptyProof(t *testing.T) { // R14
	g := longTable(t)
	g.apply(hal, g.answer(1, g.truth))
	g.apply(lia, &game.Move{Duel: 1, Depth: 1, Pick: 3, Hashes: []merkle.Hash{{2}, {3}, {4}, {5}}})
	g.apply(hal, g.answer(1, g.truth))
	g.refuse(lia, &game.Move{Duel: 1, Depth: 3, Proof: []byte{1}}, game.ErrProof)
	g.apply(lia, &game.Move{Duel: 1, Depth: 3})
	if out := eventsOf[game.Out](g); len(out) != 1 || out[0].Stake.Owner != lia || out[0].Stake.Out != game.ByProof {
		t.Fatalf("out: %+v", out)
	}
	g.wantFinal(5, 202)
	if decided := eventsOf[game.Finalized](g); decided[0].Earlier != 2 || decided[1].Earlier != 1 {
		t.Errorf("decided: %+v", decided)
	}
}

func TestAStalledRoundIsPaidFromTheAllowance(t *testing.T) { // R15, R16
	g := longTable(t)
	for round, want := range []uint64{70, 40, 10} {
		g.endThrough(2 + 40*uint64(round))
		d, running := g.Duel(game.DuelID(round + 1))
		if backed := g.BackingsOf(1); !running || d.Sides[0].Allowance != want || d.Sides[1].Allowance != 70 || backed[0].Allowance != want || backed[1].Allowance != 70 {
			t.Fatalf("round %d has duel %+v and backings %+v; want Hal to have %d in the first period alone", round, d, backed, want)
		}
	}
	g.endThrough(82 + 19)
	if len(eventsOf[game.Out](g)) > 0 {
		t.Fatal("Hal is out before his clock and his allowance are used up")
	}
	g.end()
	if out := eventsOf[game.Out](g); len(out) != 1 || out[0].Stake.Out != game.ByClock {
		t.Fatalf("out: %+v", out)
	}
}

func TestTheTermsOfAWeek(t *testing.T) {
	const hour, day = 1800, 43_200
	p := game.ForWindow(7*day, sevenValidators)
	want := game.Long{Period: day, Batches: 4096, Allowance: 3 * day, Early: 4 * day, Round: 12 * hour}
	if p.Long != want || p.Clock != 2*hour || p.Splits != 9 || p.Steps() != 1<<42 || p.Open != 12 || p.Tables.Stakes != 2048 || p.PaceWindow() != 300 {
		t.Errorf("terms: %+v", p)
	}
	t.Logf("bound %.1f days, %d duels, a move waits %d, clock needed %d, longest window %d",
		float64(p.WindowBound())/day, p.MaxDuels(), p.MaxWait(sevenValidators), p.ClockNeeded(sevenValidators), p.LongestWindow())
	if p.WindowBound() > 24*day {
		t.Errorf("a dispute can take %d blocks", p.WindowBound())
	}
	if game.ForWindow(300, sevenValidators) != game.DefaultParams() {
		t.Error("a window of 300 does not give the default terms")
	}
}

func TestEveryWindowHasValidTerms(t *testing.T) {
	for _, validators := range []int{1, 5, 7, 13} {
		l := game.Ledger{Slots: 200, Validators: validators, BatchBlocks: 15}
		for window := uint64(40); window < 365*43_200; window += 1 + window/50 {
			if err := game.ForWindow(window, l).Validate(l); err != nil {
				t.Fatalf("a window of %d with %d validators: %v", window, validators, err)
			}
		}
	}
}

func TestUnsafeLongTermsAreRefused(t *testing.T) {
	for name, change := range map[string]func(*game.Params){
		"a period that ends inside a batch":  func(p *game.Params) { p.Long.Period++ },
		"no period":                          func(p *game.Params) { p.Long.Period = 0 },
		"more batches than the trace holds":  func(p *game.Params) { p.Long.Period *= 2 },
		"batches that do not divide a trace": func(p *game.Params) { p.Long.Batches++ },
		"a round that costs nothing":         func(p *game.Params) { p.Long.Round = 2*p.Clock + 1 },
		"weights that overflow":              func(p *game.Params) { p.Long.Round = 3 * p.Clock },
		"no time to back":                    func(p *game.Params) { p.Long.Early = p.Long.Allowance },
		"every backer early":                 func(p *game.Params) { p.Long.Early = p.Window },
		"a clock too short for block space":  func(p *game.Params) { p.Clock = 174 },
		"too few open periods":               func(p *game.Params) { p.Open = 7 },
		"the ranked game":                    func(p *game.Params) { p.Tables, p.Cover, p.Heard = game.Tables{}, 64, 512 },
	} {
		p := game.ForWindow(302_400, sevenValidators)
		change(&p)
		if err := p.Validate(sevenValidators); !errors.Is(err, game.ErrParams) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzUnmarshalLong(f *testing.F) {
	g := longTable(f)
	g.endThrough(50)
	f.Add(g.Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := game.Unmarshal(g.config, data); err == nil && (!bytes.Equal(s.Marshal(), data) || len(data) > s.MaxSize()) {
			t.Errorf("the state with hash %s has another encoding, or is over its size", s.Hash())
		}
	})
}
