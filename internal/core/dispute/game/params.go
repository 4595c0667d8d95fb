package game

import (
	"errors"
	"fmt"
	"math/bits"
)

const (
	// MaxEntries is the most batches that one transaction backs.
	MaxEntries = 64
	// MaxParts is the most parts in a split.
	MaxParts = 256
	// MaxProof is the size of the largest step proof, in bytes.
	MaxProof = 8 << 10
	// Reaction is the blocks that an honest player is allowed to see its turn,
	// compute a move and get it to the validators.
	Reaction = 3

	maxBlocks = 1 << 32 // keeps sums of heights far from overflow
	leastBond = 2       // so that it can be halved
)

// ErrParams means that the game would not keep its promises with these numbers.
var ErrParams = errors.New("unsafe game parameters")

// Params are the game's constants. Times are in ledger blocks. The ranked game has Cover and Heard in place of Tables.
type Params struct {
	Window  uint64 `json:"window"`          // W: how long a fork takes backings
	Clock   uint64 `json:"clock"`           // T: each side's time for all its moves in a duel
	Cover   int    `json:"cover,omitempty"` // N: the top stakes, which get all their duels
	Heard   int    `json:"heard,omitempty"` // M: the top stakes, which may get a duel
	Parts   int    `json:"parts"`           // k: parts in a split
	Splits  int    `json:"splits"`          // splits in a duel; its trace has Parts^Splits steps
	Open    int    `json:"open"`            // undecided periods that can be backed
	MinBond uint64 `json:"min_bond"`        // every stake
	Tables  Tables `json:"tables,omitzero"`

	// Under a window of 7 days a lone challenger can be down for 3 days, and not two minutes. It is off because withdrawals
	// then take a week, the caps are halved, and a challenger needs terabytes. Turn it on, with --window, where challengers
	// may be away for longer than a short window bears. See journal/long-window.md.
	Long Long `json:"long,omitzero"`
}

// Steps returns the length of a batch's trace, or 0 if that overflows.
func (p Params) Steps() uint64 { return p.duelSteps() / p.periodBatches() }

// duelSteps is [Params.Steps] for a period.
func (p Params) duelSteps() uint64 {
	steps := uint64(1)
	for range p.Splits {
		over, product := bits.Mul64(steps, uint64(p.Parts))
		if over != 0 {
			return 0
		}
		steps = product
	}
	return steps
}

// Grace returns G, which is longer than any duel.
func (p Params) Grace() uint64 { return max(2*p.Clock, p.Long.Round) + 2 }

// LongestDispute returns the most blocks for which a batch can have a final parent and a live root,
// and be undecided, whoever plays, before edition 3 (GAME-5). See [State.Bounds].
func (p Params) LongestDispute() uint64 { return (p.MaxRestarts() + 1) * p.WindowBound() }

// Bound returns the most blocks to a fork's decision, from the opening of a window in which a verifier backs it and stays.
// It counts from the parent's decision, if that is later, and allows for one restart: after that the verifier is early.
// [State.Bounds] allows for retrials too.
func (p Params) Bound() uint64 { return 2 * p.WindowBound() }

// WindowBound is like Bound, for one window: by then its fork is decided, or the window has restarted.
func (p Params) WindowBound() uint64 {
	if p.Ranked() {
		return p.Window + p.Grace()
	}
	if p.IsLong() {
		return p.longBound()
	}
	return p.LongestWindow() + p.Rounds()*2*p.Clock
}

// MovesPerSide returns the most moves that one side makes in a duel.
func (p Params) MovesPerSide() int { return p.Splits/2 + 1 }

// MaxDuels returns the most duels that run at once (GAME-6).
func (p Params) MaxDuels() int {
	if p.Ranked() {
		return p.mostRankedDuels()
	}
	if p.IsLong() { // the forks in which all meet fit one room, and rows give a stake one duel in a period
		return mostDuels(p.Tables.largeRoom()) + p.Open*p.Tables.Stakes
	}
	return mostDuels(p.Tables.largeRoom()) + (p.Open-1)*mostDuels(p.Tables.sideRoom())
}

// Ledger is what the game's bound needs to know of the ledger that runs it.
type Ledger struct {
	Slots       int    // transactions of a block that the game's lane is sure of
	Validators  int    // of which fewer than a third may leave moves out
	BatchBlocks uint64 // blocks between two batches, at the least
}

func (l Ledger) faulty() int { return (l.Validators - 1) / 3 }

// MaxWait returns the most blocks that a move waits in the pools (GAME-2). Every
// other duel can be ahead of it once, and faulty validators propose empty blocks in their turns.
func (p Params) MaxWait(l Ledger) uint64 {
	sound := ceilDiv(p.maxLoad(), p.Tables.Moves-(ProofLoad-1))
	return uint64(sound + ceilDiv(sound, l.Validators-l.faulty())*l.faulty())
}

// ClockNeeded returns the most of a clock that an honest player uses. The rest is its spare.
func (p Params) ClockNeeded(l Ledger) uint64 {
	return uint64(p.MovesPerSide()) * (Reaction + p.MaxWait(l))
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }

func refuse(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrParams, fmt.Sprintf(format, args...))
}

// Validate refuses parameters under which an honest player could lose.
func (p Params) Validate(l Ledger) error {
	switch {
	case p.Parts < 2 || p.Parts > MaxParts || p.Splits < 1 || p.Splits > 63 || p.Steps() == 0:
		return refuse("%d splits of %d parts; want 2 to %d parts, and under 2^64 steps", p.Splits, p.Parts, MaxParts)
	case p.Open < 1 || p.Open > MaxEntries:
		return refuse("%d open batches; want 1 to %d", p.Open, MaxEntries)
	case p.MinBond < leastBond:
		return refuse("a bond of %d cannot be halved", p.MinBond)
	case l.Validators < 1 || l.BatchBlocks < 1 || max(p.Window, p.Clock, l.BatchBlocks) > maxBlocks:
		return refuse("%d validators, a batch every %d blocks, window %d or clock %d is out of range",
			l.Validators, l.BatchBlocks, p.Window, p.Clock)
	}
	if p.Ranked() && !p.IsLong() {
		return p.validateRanks()
	}
	if err := p.validateTables(l); err != nil {
		return err
	}
	if p.IsLong() {
		if err := p.validateLong(l); err != nil {
			return err
		}
	}
	if need := p.ClockNeeded(l); need > p.Clock {
		return refuse("%d moves, each taking %d blocks to make and waiting up to %d, need a clock of %d, not %d",
			p.MovesPerSide(), Reaction, p.MaxWait(l), need, p.Clock)
	}
	if need := uint64(Reaction + l.faulty()); p.Window <= need {
		return refuse("a backing can take %d blocks to land, and the window is %d", need, p.Window)
	}
	if span, wait := uint64(p.Open)*max(l.BatchBlocks, p.Long.Period), p.Window+p.Grace(); span <= wait {
		return refuse("%d open batches span %d blocks, and a window and one duel can take %d", p.Open, span, wait)
	}
	return nil
}
