package ledger

import (
	"fmt"
	"math/bits"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// A verifier keeps the data of every undecided batch, and a move in a duel may have to cross all of it.
// In the open game a batch can stay undecided for hours. So the ledger weighs the frames that are
// not yet final, and takes no more past a limit (R12). Otherwise a verifier could run out of clock,
// or of disk, and lose. The last batch's worth before that limit comes at the floor.
//
// The unit is a block at the caps. No block weighs more, so no traffic can stop a chain whose batches are decided on time.

// calmBatches is how many batches beyond a window a chain can have undecided at the caps.
const calmBatches = 4

// calmPeriods takes its place under a long window: the period that is open, and one in which to back the last.
const calmPeriods = 2

// inboxReserve is the weight by which the inbox may pass the limit, so that users can still cancel and withdraw once the operator's chunks have filled it.
const inboxReserve = 30

// inboxReserveOf is longer under a long window, where a stop can last for days.
func inboxReserveOf(t genesis.Terms) uint64 { return max(inboxReserve, t.Game.Long.Allowance) }

// weights has the weight of each undecided period, and of the frames since the last seal.
type weights struct {
	sealed []uint64
	open   uint64
}

func shareOf(used, whole uint64) uint64 {
	hi, lo := bits.Mul64(used, game.FloorBlock)
	share, _ := bits.Div64(hi, lo, whole)
	return share
}

// weightOf returns the largest share that a block's frames take of any part of the floor, or of the caps.
func weightOf(load Load, size int, of genesis.Floor) uint64 {
	return max(
		shareOf(uint64(load.Frames), uint64(of.Frames)), shareOf(uint64(load.Signatures), uint64(of.Signatures)),
		shareOf(load.Work, of.Work), shareOf(uint64(size), uint64(of.Bytes)))
}

// BacklogLimit returns the weight of undecided frames, in blocks at the caps, at which a ledger takes no more chunks. The ranked game has none.
// One verifier must pass the drill of docs/watchers/drill.md in overtime at it.
func BacklogLimit(t genesis.Terms) uint64 {
	if t.Game.Ranked() {
		return 0
	}
	return t.Game.Window + max(calmBatches*t.Limits.BatchBlocks, calmPeriods*t.Game.Long.Period)
}

// MostBacklog is [BacklogLimit] with what the inbox's reserve, and a [Hold] or a restore, can add.
func MostBacklog(t genesis.Terms) uint64 {
	most := BacklogLimit(t) + inboxReserveOf(t)
	if t.Game.IsLong() {
		most += t.Game.Window
	}
	return most
}

func loadOfAll(frames []frame.Placed) (load Load, size int) {
	for _, f := range frames {
		load, size = load.Plus(LoadOf(f.Kind, f.Bytes)), size+len(f.Bytes)
	}
	return load, size
}

func (s *State) weigh(e *Effects) {
	if s.game.Params().Ranked() {
		return
	}
	s.weighNotice(e)
	load, size := loadOfAll(e.Frames)
	s.weights.open += weightOf(load, size, s.Limits().AtCaps())
	s.excess += max(weightOf(load, size, s.Limits().AtFloor()), game.FloorBlock) - game.FloorBlock
	if e.Sealed != nil {
		if e.Sealed.EarlierRoot == (merkle.Hash{}) { // it begins a period
			s.weights.sealed = append(s.weights.sealed, 0)
		}
		s.weights.sealed[len(s.weights.sealed)-1] += s.weights.open
		s.weights.open = 0
	}
	s.weights.sealed = s.weights.sealed[len(s.weights.sealed)-len(s.sealed):]
}

// Backlog returns the weight of the frames that are not yet final, in blocks at
// the caps, and the weight at which the ledger takes no more. The ranked game has neither.
func (s *State) Backlog() (weight, limit uint64) {
	weight = s.weights.open
	for _, batch := range s.weights.sealed {
		weight += batch
	}
	limit = BacklogLimit(s.Terms())
	if (s.heldBack != 0 || s.awaitsSecondWindow()) && s.Terms().Game.IsLong() { // a short window's clock is drilled only at the usual limit
		limit += s.Terms().Game.Window
	}
	return weight / game.FloorBlock, limit
}

// awaitsSecondWindow reports whether batches whose roots a restore voided are still undecided. Earlier rules make no room for that.
func (s *State) awaitsSecondWindow() bool {
	return len(s.sealed) > 0 && s.sealed[0].Height < s.skip.Height && retired.Edition(s.judge()) >= frame.EndStateEdition
}

// Backlogged reports whether the next block can take no chunk, until a batch is decided.
func (s *State) Backlogged() bool { return s.backloggedBy(0) }

// InboxBacklogged reports whether the inbox has used up its reserve, and so is closed too.
func (s *State) InboxBacklogged() bool {
	return !s.keepsInboxOpen() && s.backloggedBy(inboxReserveOf(s.Terms()))
}

// rationedItems is what a block takes from users once the reserve is spent, which one of them can do alone. A duel crosses
// only the open periods, so this adds to it no more than one item for each of their blocks, however long nothing is decided.
const rationedItems = 1

// keepsInboxOpen reports whether the rules ration the inbox past its reserve. Earlier ones close it.
func (s *State) keepsInboxOpen() bool { return retired.Edition(s.judge()) >= 3 }

// rationed reports whether a sound proposer takes only [rationedItems]. If the rules would close the inbox, it spins out the reserve's second half.
func (s *State) rationed() bool {
	reserve := inboxReserveOf(s.Terms())
	if !s.keepsInboxOpen() {
		reserve /= 2
	}
	return s.backloggedBy(reserve)
}

func (s *State) errRationed() error {
	return fmt.Errorf("%w: until batch %d is decided, a block takes only %d deposit or forced transaction", ErrBacklog, s.finalBatch.Number+1, rationedItems)
}

func (s *State) backloggedBy(reserve uint64) bool {
	weight, limit := s.Backlog()
	return limit > 0 && weight >= limit+reserve
}

// checkData says why the block at height can place no new data, if it cannot.
func (s *State) checkData(height uint64, backlogged bool) error {
	if s.pausedAt(height) {
		from, _ := s.PausesAt()
		return fmt.Errorf("%w: it goes on once the batches before block %d are final", ErrPaused, from)
	}
	if s.ownFramesOverflow() {
		return fmt.Errorf("%w: it goes on once the books have been moved to the new rules, or the inbox has drained", ErrPaused)
	}
	if backlogged {
		return fmt.Errorf("%w: it goes on once batch %d is decided", ErrBacklog, s.finalBatch.Number+1)
	}
	return nil
}
