package machine

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/machine/riscv"
)

// Why no frame of edition 4 runs out of steps (GM900). The guest has no recursion, and loops_test.go says what bounds each of its loops.
// Only the walks go on for longer in one state than in another without paying. Searches missed the deepest states twice, so its
// frames are not judged by the steps that they took. Each walk counts as if it had gone as far as any can, and
// that *stretched* count must keep to the ceilings below. What is left to find by testing is the longest way through code with no such loop.
//
// [venue.replay] checks every frame from edition 4 so, and every Heaviest test runs its frame on those editions.
const (
	// Apart from what its transactions do once they have signed in, a frame takes at most:
	stepsForAFrame     = 6_000
	stepsForASignature = 1_600
	stepsToParse       = 520 // an operation, twice; one with a reference counts as three
	stepsForAByte      = 50
	// An operation that runs is read once more, and its numbers may be longer than any test has them.
	stepsToReadAByte = 12

	// A transaction takes at most these for each unit that it takes of [frame.SafeFrameWork], with stepsToParse.
	stepsForAUnit = exchange.PricedInstructions
	cellsForAUnit = 30 // loaded or stored, stretched too. That bounds the witness, though most are the same few.
)

func TestTheCeilingsLeaveAQuarterOfTheSteps(t *testing.T) {
	const (
		overhead = stepsForAFrame + frame.MaxSignatures*stepsForASignature + frame.MaxFrameSize*stepsForAByte
		applied  = overhead + frame.MaxFrameSize*stepsToReadAByte + frame.SafeFrameWork*stepsForAUnit
		skipped  = overhead + frame.MaxFrameSize*stepsToParse
	)
	t.Logf("at most %d steps of %d, or %d if it is skipped", applied, lastStep, skipped)
	require.Less(t, max(applied, skipped), lastStep/4*3)
}

// walk is a function of the guest that follows links from cell to cell. Its steps leave out those of other walks.
type walk struct {
	function, within          string // it is called from that, however indirectly, unless that is empty
	base, eachLoad, mostLoads uint32
	goesOn                    bool // from where a find ended, so the two share their links
}

const (
	namesDeep    = 15 // forks
	numbersDeep  = 8  // forks to a price or a key, and cells to a holding
	digestsDeep  = nameDigits + 1
	rootAndLeaf  = 2
	presenceDeep = 9 // words
	findLoad     = 46
)

// Of the walks that fit a call, the first counts. A load takes longer while edits are under way, since it looks through them.
var walks = []walk{
	{"find", "dropQueue", 60, findLoad, numbersDeep + rootAndLeaf, false},
	{"find", "findPrice", 60, findLoad, numbersDeep + rootAndLeaf, false},
	{"find", "findGrant", 60, findLoad, numbersDeep + rootAndLeaf, false},
	{"find", "", 60, findLoad, namesDeep + rootAndLeaf, false},
	{"descend", "dropQueue", 30, 72, numbersDeep, false},
	{"descend", "queueFor", 60, 110, numbersDeep, true},
	{"descend", "addGrant", 60, 110, namesDeep, true},
	{"descend", "approach", 60, 72, namesDeep, true},
	{"descend", "", 30, 72, namesDeep, false},
	{"findLowestIn", "", 60, 85, namesDeep + rootAndLeaf, false},
	{"diverge", "", 300, 0, 1, false},
	{"keyFrom", "", 100, 100, namesDeep + 1, false},
	{"findHolding", "", 60, 46, 1 + numbersDeep, false},
	{"lookUp", "placeOf", 30, 42, numbersDeep, false},
	{"lookUp", "", 30, 42, digestsDeep, false},
	{"unlink", "freeHolding", 300, 70, numbersDeep + 2, false},
	{"unlink", "", 300, 70, digestsDeep + 2, false},
	{"nextBit", "", 200, 70, presenceDeep, false},
	{"oldKeyWasRevoked", "", 60, 70, 1 + 8, false},
}

// stretched returns the most that a call adds to the steps and the loads of its caller.
func (w walk) stretched() (steps, loads uint32) {
	if w.goesOn { // it loads the find's last fork again, and takes the place of the find for each other
		return w.base + findLoad + (w.eachLoad-findLoad)*w.mostLoads, 1
	}
	return w.base + w.eachLoad*w.mostLoads, w.mostLoads
}

// site is what the tracer knows of an instruction.
type site struct {
	straight uint32 // how many run from here through the next that may jump or call the host
	function string // that starts here
	tallied  bool   // that is a walk, or runs a transaction
}

// sitesOf has the images that must keep to the ceilings.
var sitesOf = sync.OnceValue(func() map[*Image][]site {
	all := map[*Image][]site{}
	for edition := uint32(lastUnpriced + 1); edition <= exchange.Draft; edition++ {
		all[OfEdition(edition)] = sitesIn(OfEdition(edition))
	}
	return all
})

func sitesIn(image *Image) []site {
	code := image.code
	sites := make([]site, len(code)+1)
	for i := len(code) - 1; i >= 0; i-- {
		if op := code[i].Op; op < riscv.JAL || op > riscv.BGEU && op != riscv.ECALL {
			sites[i].straight = sites[i+1].straight
		}
		sites[i].straight++
	}
	for line := range strings.Lines(image.symbols) {
		var start uint64
		var name string
		must(fmt.Sscanf(line, "%x %s", &start, &name))
		at := &sites[(start-abi.CodeBase)/4]
		at.function = name[strings.LastIndex(name, ".")+1:]
		at.tallied = at.function == "transaction" || slices.ContainsFunc(walks, func(w walk) bool { return w.function == at.function })
	}
	return sites
}

// tally is some steps, and the cells that they loaded and stored.
type tally struct {
	steps, loads, stores uint32
	depth                int // of the stack, at the call that it is for
}

// tracer runs a frame, and stretches its walks.
type tracer struct {
	t     testing.TB
	stack []string
	open  []tally // of the frame, and of each transaction and walk on the stack
	txs   []tally
}

func (r *tracer) call(at site) {
	if r.stack = append(r.stack, at.function); at.tallied {
		r.open = append(r.open, tally{depth: len(r.stack)})
	}
}

func (r *tracer) leave() {
	own, function := r.open[len(r.open)-1], r.stack[len(r.stack)-1]
	if r.stack = r.stack[:len(r.stack)-1]; own.depth <= len(r.stack) {
		return
	}
	if r.open = r.open[:len(r.open)-1]; function == "transaction" {
		r.txs = append(r.txs, own)
		return
	}
	w := walks[slices.IndexFunc(walks, func(w walk) bool {
		return w.function == function && (w.within == "" || slices.Contains(r.stack, w.within))
	})]
	if own.steps > w.base+w.eachLoad*own.loads || own.loads > w.mostLoads {
		r.t.Fatalf("%d steps and %d loads pass the bound of %+v, in %v", own.steps, own.loads, w, r.stack)
	}
	outer := &r.open[0]
	if slices.Contains(r.stack, "transaction") {
		outer = &r.open[1]
	}
	steps, loads := w.stretched()
	outer.steps, outer.loads, outer.stores = outer.steps+steps, outer.loads+loads, outer.stores+own.stores
}

// stretch returns the tally of each of a frame's transactions, and of all else.
func stretch(t testing.TB, run *Run) (txs []tally, rest tally) {
	r, p, sites := tracer{t: t, open: make([]tally, 1)}, run.start(), sitesOf()[run.image]
	defer p.recycle()
	for p.advance(1); p.phase == running; {
		at := (p.pc - abi.CodeBase) / 4
		count, now := sites[at].straight, &r.open[len(r.open)-1]
		p.advance(p.step + count)
		now.steps += count
		switch last := run.image.code[at+uint64(count)-1]; {
		case last.Op == riscv.ECALL && abi.Call(p.x[riscv.A7]) == abi.LoadCell:
			now.loads++
		case last.Op == riscv.ECALL && abi.Call(p.x[riscv.A7]) == abi.StoreCell:
			now.stores++
		case last.Op == riscv.JAL && last.Rd == riscv.RA:
			r.call(sites[(p.pc-abi.CodeBase)/4])
		case last.Op == riscv.JALR:
			r.leave()
		}
	}
	return r.txs, r.open[0]
}

// requireWithinCeilings is for a frame from edition 4, and what its transactions did. It returns the most steps for a unit.
func requireWithinCeilings(t testing.TB, run *Run, did []exchange.TxResult) (most uint32) {
	t.Helper()
	p := run.frame.Placed
	txs, rest := stretch(t, run)
	allowed, used := uint32(stepsForAFrame+len(p.Bytes)*stepsForAByte), uint32(0)
	if !p.Kind.Signed() {
		_, used = frame.Cost(p.Kind, p.Bytes)
		allowed += used * stepsForAUnit
	}
	reader := frame.NewReader(p.Kind, p.Bytes)
	for n, more := 0, p.Kind.Signed(); more; n++ {
		var tx frame.Entry // in which a malformed frame leaves what was read of its last
		more = reader.Next(&tx)
		parsing := uint32(tx.Ops+2*int(tx.References)) * stepsToParse
		if allowed += parsing; more {
			allowed += stepsForASignature
		}
		if more && len(did) > 0 {
			work := max(did[n].Work, exchange.FixedWork(&tx))
			require.LessOrEqual(t, (txs[n].steps+parsing)/work, uint32(stepsForAUnit), "steps for a unit of transaction %d", n)
			require.LessOrEqual(t, (txs[n].loads+txs[n].stores)/work, uint32(cellsForAUnit), "cells for a unit of transaction %d", n)
			used, most = used+work, max(most, (txs[n].steps+parsing)/work)
		}
	}
	require.LessOrEqual(t, rest.steps, allowed, "steps outside its transactions")
	require.LessOrEqual(t, used, uint32(frame.SafeFrameWork))
	return most
}

// A frame is parsed before it is known to pay, so this one has each operation in its longest form, and its densest.
func TestParsingKeepsToItsCeiling(t *testing.T) {
	const most, wide = math.MaxUint64, frame.MaxMarkets - 1
	long := frame.Op{
		Asset: wide, Market: wide, OrderID: math.MaxUint32, Account: most, Key: most, Amount: most, MaxFee: most, Price: most, Lots: most,
		LastBlock: math.MaxUint32, OrAdd: true,
	}
	referenced := long
	referenced.Kind, referenced.Reference, referenced.Capped, referenced.Hint = frame.Transfer, frame.NewReference(strings.Repeat("1", frame.MaxReferenceText)), true, 1
	referenced.Aliases = frame.Aliases{Count: frame.MaxAliases, After: most, Checked: true}
	ops := []frame.Op{referenced, {Kind: frame.Transfer, Reference: frame.NewReference("1")}, {Kind: frame.PlaceOrder, Market: wide, LastBlock: 1}}
	for kind := range frame.OpKind(0x80) {
		long.Kind = kind
		ops = append(ops, long, frame.Op{Kind: kind})
		if kind.IsOnEarmark() {
			referenced.Kind, referenced.Capped = kind, kind == frame.Earmark
			ops = append(ops, referenced, frame.Op{Kind: kind, Reference: frame.NewReference("1")})
		}
	}
	x := newExchangeWith(setupOf(exchange.Edition), slices.Repeat([][32]byte{publicKey(0)}, frame.MaxSignatures))
	for _, op := range ops {
		if _, err := frame.ParseBody(frame.AppendBody(nil, 0, 0, []frame.Op{op})); err == nil {
			x.add(frame.Placed{Bytes: withWork(oneKeyFrame(0, fill(100, always(op))[:1]), 0)}, true)
		}
	}
	x.add(frame.Placed{Bytes: withWork(oneKeyFrame(0, fill(1, always(cancelEverywhere))), 0)}, true)
	x.add(frame.Placed{Bytes: withWork(oneKeyFrame(0, fill(frame.MaxOps, always(frame.Op{Kind: frame.RevokeOtherKeys}))), 0)}, true)
	runs, did := x.replay(t)
	require.Greater(t, len(runs), 40)
	require.Empty(t, did.Txs)
}

// weighOnLaterEditions upgrades a copy of the venue, and on each edition runs as many of some transactions as its frame can have the work for.
// It returns what they did on the last.
func (x *venue) weighOnLaterEditions(t testing.TB, txs [][]frame.Op, paid uint64, work uint32) (did *exchange.Recorder) {
	later := &venue{host: exchange.NewHost(x.host.State.Clone()), height: x.height}
	data := oneKeyFrame(0, affordable(txs, frame.SafeFrameWork))
	for edition := later.host.Edition() + 1; edition <= exchange.Draft; edition++ {
		item := frame.UpgradeItem{Image: OfEdition(edition).Hash(), DayBlocks: 1, ReferenceRoom: 1}
		later.host.Apply(frame.Placed{Kind: frame.Upgrade, Bytes: item.Append(nil)}, true)
		later.reopen()
		later.frames = []frame.Placed{{First: true, Paid: paid, Height: x.height, Bytes: withWork(data, work)}}
		var runs []replayed
		runs, did = later.replay(t)
		require.Equal(t, exchange.Applied, runs[0].verdict)
		t.Logf("%s on edition %d: %d instructions, at most %d stretched for a unit; %d cells",
			t.Name(), edition, runs[0].end.Steps, runs[0].stretched, runs[0].run.frame.State.Len())
	}
	return did
}
