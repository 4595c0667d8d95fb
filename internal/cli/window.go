package cli

import (
	"fmt"
	"strconv"
	"time"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/node/verifier"
	"github.com/tidewell/quayside/internal/node/verifier/challenger"
	"github.com/tidewell/quayside/internal/ops/govern"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/user/amount"
)

// maxWindow is a year of 2 s blocks.
const maxWindow = 365 * 43_200

// windowFlag is a challenge window, as a time or in blocks.
type windowFlag struct {
	// Short by default: see game.Params.Long for what a long one gains and when, and journal/long-window.md.
	Window string `placeholder:"TIME|BLOCKS" help:"The challenge window: a time such as 20m or 7d, or a number of blocks. The game's other terms, and the caps, follow from it. A new chain has 300 blocks by default. Outside a devnet, one between 600 blocks and about 6d is refused unless other terms make it safe."`
}

func (f windowFlag) blocks(blockTime time.Duration) (uint64, error) {
	blocks, err := strconv.ParseUint(f.Window, 10, 64)
	if err != nil {
		var span time.Duration
		span, err = parseSpan(f.Window)
		each := uint64(max(blockTime.Milliseconds(), 1))
		blocks = (uint64(max(span.Milliseconds(), 0)) + each - 1) / each
	}
	if err != nil || blocks == 0 || blocks > maxWindow {
		return 0, usage(fmt.Errorf("--window is %.40q; give a time such as 20m or 7d, or a number of blocks, for 1 to %s blocks of %v", f.Window, amount.Count(maxWindow), blockTime))
	}
	return blocks, nil
}

// use gives a new chain the window, if one was named.
func (f windowFlag) use(g *genesis.Genesis, validators int) error {
	if f.Window == "" {
		return nil
	}
	blocks, err := f.blocks(g.BlockTime())
	if err == nil {
		g.UseWindow(blocks, validators)
	}
	return err
}

// amend does the same for a running chain.
func (f windowFlag) amend(state *ledger.State, t *genesis.Terms) error {
	if f.Window == "" {
		return nil
	}
	g := state.Genesis()
	blocks, err := f.blocks(g.BlockTime())
	if err != nil {
		return err
	}
	*t = t.WithWindow(blocks, len(state.Validators()))
	if room := state.Room(); room.Outbox < genesis.LeastOutbox(t.Game) {
		room.Outbox = genesis.LeastOutbox(t.Game)
		t.Fees, t.Room, t.MemoryGB = state.Fees(), room, max(g.MemoryUnder(*t), g.WorstMemoryGB(room))
	}
	return nil
}

// describePause adds to a sentence what a decree will do to trade.
func describePause(state *ledger.State, order govern.Order) string {
	p, blockTime := state.Game().Params(), state.Genesis().BlockTime()
	var amendment *ledger.Amendment
	if order.Action == govern.Amend {
		amendment = new(order.Amendment())
	}
	when := clock.Blocks(order.Height-state.Height(), blockTime).FromNow()
	if state.PausesLong(amendment) {
		return fmt.Sprintf(".\nIn %s it stops all trade for %v or more, until every earlier batch is final", when, clock.Blocks(p.Window, blockTime))
	}
	return fmt.Sprintf(".\nIt takes effect in %s. Data stops for a few blocks, and cancels then go first for %v", when, clock.Blocks(state.Limits().ReopeningBlocks(), blockTime))
}

func foundingDuty(g *genesis.Genesis) challenger.Duty {
	return challenger.Duty{Genesis: g, Terms: g.Terms(), Edition: retired.Edition(g.Image)}
}

// dutyAfter returns what challengers defend once an order, and any decree that is pending, are in force.
func dutyAfter(state *ledger.State, order govern.Order) challenger.Duty {
	d := challenger.DutyUnder(state)
	if pending, is := state.Amendment(); is {
		d.Terms = pending.Terms
	}
	if pending, is := state.Upgrade(); is {
		d.Edition = retired.Edition(pending.Image)
	}
	if order.Action == govern.Amend {
		d.Terms = order.Terms
	}
	if order.Action == govern.Upgrade {
		d.Edition = retired.Edition(order.Image)
	}
	return d
}

// checkDuty refuses new terms that no machine could defend, and likewise new rules under which the same caps write more.
func checkDuty(state *ledger.State, order govern.Order) error {
	d := dutyAfter(state, order)
	if l := d.Terms.Limits; order.Action == govern.Amend || order.Action == govern.Upgrade && l.MostJournalBytes(d.Edition) > l.MostJournalBytes(state.Edition()) {
		return d.CheckLongWindow()
	}
	return nil
}

// describeLongGrowth is [describeGrowth] for a chain that will have a long window.
func describeLongGrowth(before, after challenger.Duty) string {
	was, _ := before.LongMachine()
	m, _ := after.LongMachine()
	wasGB, _ := diskGB(before)
	needGB, _ := diskGB(after)
	if before.Terms.Game.IsLong() && needGB <= wasGB && m.Cores <= was.Cores && m.DiskGBASec <= was.DiskGBASec {
		return ""
	}
	return fmt.Sprintf(".\nBy then every challenger needs %d cores, %d GB of memory, and %s GB of disk that reads %d GB/s",
		m.Cores, after.Genesis.MemoryNeeded(after.Terms), amount.Count(needGB), m.DiskGBASec)
}

// describeGrowth adds to a sentence that a decree needs larger challengers, if it does.
func describeGrowth(state *ledger.State, order govern.Order) string {
	if after := dutyAfter(state, order); after.Terms.Game.IsLong() {
		return describeLongGrowth(challenger.DutyUnder(state), after)
	}
	size := order.Terms.Limits.Size()
	if order.Action != govern.Amend || size.Cores <= state.Limits().Size().Cores {
		return ""
	}
	return fmt.Sprintf(".\nBy then every challenger needs %d cores and %d GB, as for the caps %s", size.Cores, state.Genesis().MemoryNeeded(order.Terms), size.Name)
}

// diskGB returns the disk that a challenger and a ledger node that prunes can need, when full blocks wait for a decision up to R12's limit.
func diskGB(d challenger.Duty) (challengerGB, ledgerGB uint64) {
	const gigabyte = 1_000_000_000
	t := d.Terms
	return uint64(verifier.DisputeDiskBytes(t, d.Edition))/gigabyte + 1, (ledger.MostBacklog(t)+t.Game.Window)*uint64(t.Limits.BlockBytes)/gigabyte + 1
}

// describeWindow says in whole lines what a long window gives and needs. It says nothing of a short one.
func describeWindow(d challenger.Duty) string {
	g, t := d.Genesis, d.Terms
	p, blockTime := t.Game, g.BlockTime()
	if !p.IsLong() {
		return ""
	}
	span := func(blocks uint64) clock.Span { return clock.Blocks(blocks, blockTime) }
	challengerGB, ledgerGB := diskGB(d)
	machine, _ := d.LongMachine()
	waits := time.Duration(span(p.Window + p.Long.Period))
	return fmt.Sprintf("The window is %s blocks, or %v. A withdrawal waits for that, and up to %v more for its period to end.\n"+
		"One verifier with one bond wins if it is cut off for up to %v in all, and a dispute then ends within %v, unless a crowd wins a retrial.\n"+
		"Blocks take up to %s transactions a second. If all are full, a challenger needs %s GB of disk besides history, and a ledger node that prunes needs %s GB.\n"+
		"A challenger needs %d cores and a disk that reads %d GB/s. It then answers the worst %s duels in %v, of a clock of %v.\n"+
		"The outbox has room for %.0f withdrawals a second, on average over %v. Refunds and forced withdrawals can pass it, and take %.1f GB more in that time, which a verifier's stated memory includes.\n"+
		"The disk, the cores and the caps are scaled from runs of up to two hours. See docs/operators/sizing.md.\n",
		amount.Count(p.Window), span(p.Window), span(p.Long.Period), span(p.Long.Allowance), span(p.WindowBound()),
		amount.Count(t.Limits.BlockSignatures*1000/max(int(blockTime.Milliseconds()), 1)), amount.Count(challengerGB), amount.Count(ledgerGB),
		machine.Cores, machine.DiskGBASec, amount.Count(p.MaxOwnDuels()), clock.Span(d.SlowestSweep(machine)), span(p.Clock),
		float64(g.RoomUnder(t).Outbox)/waits.Seconds(), clock.Span(waits), t.OverflowGB())
}
