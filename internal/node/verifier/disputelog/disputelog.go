// Package disputelog turns the game's events into the story of each batch, and
// judges its roots against a node's own.
//
// The ledger forgets a duel when it ends and a root when it is removed. A
// person wants to see both: who claimed what, how the search narrowed, which
// instruction settled it and who paid. A [Chronicle] keeps that for every batch
// until the caller has stored it elsewhere.
//
// It records facts and no opinions, since it runs ahead of replay. A verdict is
// worked out when it is asked for, from a [Truth], so a root that has not been
// replayed can only ever be "not yet checked". The package does no I/O.
package disputelog

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"slices"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// Chronicle is the record of the batches that are undecided or were just
// decided. Observe and Forget need it to themselves. Its size follows the
// game's: an entry for each backing, and for each duel that is running or put a
// stake out. Nothing in the game bounds the duels that are dropped, so it keeps only the first.
type Chronicle struct {
	saved
	// Records has the batches after Floor, under a long window. They are many, so Marshal leaves them to the caller.
	Records ledger.Records
	// duels finds a running duel, and claims a root, without a search.
	duels  map[game.DuelID]*duel
	claims map[game.Entry]int
}

// saved is the part that a checkpoint holds.
type saved struct {
	// Floor is the last batch that is not recorded: Batches start after it.
	Floor   uint64
	Batches []*batch // the last of each period, so far
	Ended   uint64   // the last batch whose period has ended
	Stakes  map[game.StakeID]*stake
	// OpenCounts is batch.Counts for the frames since the last seal.
	OpenCounts []uint16
	Height     uint64 // the last block observed
	Overtime   *Overtime
}

type batch struct {
	Outline
	Counts   []uint16 // of each frame's transactions
	Backings []backing
	Duels    map[game.DuelID]*duel
	Dropped  int // of Duels, those that ended with no winner
	// Unkept has the moves of the dropped duels that are not kept, by the stake that made them.
	Unkept  map[game.StakeID]played
	Started int     // duels, with those that were dropped before any move
	Rounds  []round // the latest
	Dealt   int     // rounds, with those that are no longer listed

	// Packed takes the place of Duels in a checkpoint. It is kept until they change, since most stand still for days.
	Packed []byte

	shared bool // a caller has Outline.Claims, so it is copied before a change
}

// Outline is the last batch of a period, and its roots.
type Outline struct {
	ledger.Batch
	First  uint64      // the number of its first transaction
	Game   game.Params // that it was sealed or last backed under; zero if an earlier release recorded it
	Claims []Claim
	Final  game.Final // zero until it is decided
	Voided uint64     // the last block in which an act took its roots away, or 0
	// WaitsFor is set while it waits for a batch in overtime, which may be itself.
	WaitsFor *Overtime

	Earlier    uint64 // the period's batches before this one
	PeriodFrom uint64 // the number of the first transaction of the first of them that is recorded
	Unended    bool   // later batches may join the period, so it cannot be backed yet
	records    ledger.Records
}

// Claim is a root that someone has backed.
type Claim struct {
	Parent, Root  merkle.Hash
	First         uint64 // the height of its first backing
	Opened        uint64 // when its window last opened; the earliest, if its backers have several
	Backers, Live uint32
	// A root is Removed once all its backings have been. In the open game a liar's chain
	// can come back to the true roots, and is then thrown out without them.
	Thrown  uint32
	Removed bool
}

// maxDropped duels are kept, over all batches. That is all those of one full table.
const maxDropped = 1 << 15

// maxDroppedLong takes its place under a long window, where each is saved in every checkpoint for a week.
const maxDroppedLong = 1 << 10

// played sums up some moves.
type played struct{ Moves, WaitedMax uint64 }

func (p played) plus(other played) played {
	return played{p.Moves + other.Moves, max(p.WaitedMax, other.WaitedMax)}
}

type round struct {
	Height                uint64
	Number                int
	Stakes, Tables, Duels int
}

type backing struct {
	Stake game.StakeID
	Claim int
	At    uint64
}

type stake struct {
	Facts
	Backed []place
}

// Facts is what is told of a stake.
type Facts struct {
	game.Stake
	OutAt  uint64
	OutIn  uint64 // the batch that it lost over; 0 if an earlier release recorded it
	PaidTo game.Key
}

// place names a claim.
type place struct {
	Batch uint64
	Claim int
}

type duel struct {
	ID         game.DuelID
	Stakes     [2]game.StakeID
	Roots      [2]merkle.Hash
	Parent     merkle.Hash
	Used       [2]uint64
	Allowances [2]uint64
	Started    uint64
	Round      int
	Since      uint64
	Moves      []move
	Ended      uint64
	Reason     game.Reason
	Loser      game.StakeID
	Step       *step
}

type move struct{ Height, Start, Steps, Waited uint64 }

type step struct {
	machine.Description
	Position      uint64
	Batch         uint64 // 0 unless the window is long
	ProofBytes    int
	Post, Claimed merkle.Hash
}

// New returns a chronicle of the batches after floor, none of which may have a frame yet.
func New(floor uint64) *Chronicle {
	c := &Chronicle{Floor: floor}
	c.index()
	return c
}

// Marshal encodes the chronicle. The caller adds a version and a checksum.
func (c *Chronicle) Marshal() ([]byte, error) {
	all := c.saved
	all.Batches = make([]*batch, len(c.Batches))
	for i, b := range c.Batches {
		if b.Packed == nil && len(b.Duels) > 0 {
			packed, err := encode(b.Duels)
			if err != nil {
				return nil, err
			}
			b.Packed = packed
		}
		all.Batches[i] = new(*b)
		all.Batches[i].Duels = nil
	}
	return encode(&all)
}

func encode(value any) ([]byte, error) {
	var out bytes.Buffer
	err := gob.NewEncoder(&out).Encode(value)
	return out.Bytes(), err
}

// Unmarshal reads what this node's Marshal wrote, adds its records, and forgets the decided batches.
func Unmarshal(data []byte, records ledger.Records) (*Chronicle, error) {
	c := &Chronicle{Records: records}
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(&c.saved); err != nil {
		return nil, err
	}
	for _, b := range c.Batches {
		if b.Packed == nil { // it has no duels, or an earlier release saved them in place
			continue
		}
		if err := gob.NewDecoder(bytes.NewReader(b.Packed)).Decode(&b.Duels); err != nil {
			return nil, err
		}
	}
	c.index()
	for len(c.Batches) > 0 && c.Batches[0].decided() {
		c.Forget(c.Batches[0].Number)
	}
	return c, nil
}

func (c *Chronicle) index() {
	c.duels, c.claims = map[game.DuelID]*duel{}, map[game.Entry]int{}
	if c.Stakes == nil {
		c.Stakes = map[game.StakeID]*stake{}
	}
	for _, b := range c.Batches {
		for i := range b.Claims {
			c.claims[b.entry(i)] = i
		}
		for id, d := range b.Duels {
			if d.Ended == 0 {
				c.duels[id] = d
			}
		}
	}
}

func (o *Outline) decided() bool { return o.Final.Height != 0 }

func (c *Chronicle) outline(b *batch) Outline {
	o := b.Outline
	o.Unended, o.records = o.Game.IsLong() && o.Number > c.Ended, c.Records
	if !o.decided() {
		o.WaitsFor = c.Overtime
	}
	return o
}

func (o *Outline) entry(claim int) game.Entry {
	return game.Entry{Batch: o.Number, Parent: o.Claims[claim].Parent, Root: o.Claims[claim].Root}
}

// batch returns the last batch of number's period, or nil if that is not recorded.
func (c *Chronicle) batch(number uint64) *batch {
	at, _ := slices.BinarySearchFunc(c.Batches, number, func(b *batch, n uint64) int { return cmp.Compare(b.Number, n) })
	if number <= c.Floor || at == len(c.Batches) {
		return nil
	}
	return c.Batches[at]
}

func (b *batch) edit() []Claim {
	if b.shared {
		b.Claims, b.shared = slices.Clone(b.Claims), false
	}
	return b.Claims
}

// Forget drops the batches through number, which must be decided.
func (c *Chronicle) Forget(number uint64) {
	for len(c.Batches) > 0 && c.Batches[0].Number <= number {
		c.unindex(c.Batches[0])
		c.Floor = c.Batches[0].Number
		c.Batches, c.Records = slices.Delete(c.Batches, 0, 1), c.Records.From(c.Floor+1)
	}
}

// unindex drops all that points to a batch's claims and duels.
func (c *Chronicle) unindex(b *batch) {
	for i := range b.Claims {
		delete(c.claims, b.entry(i))
	}
	for id := range b.Duels {
		delete(c.duels, id)
	}
	for _, backed := range b.Backings {
		s := c.Stakes[backed.Stake]
		if s.Backed = slices.DeleteFunc(s.Backed, func(at place) bool { return at.Batch == b.Number }); len(s.Backed) == 0 {
			delete(c.Stakes, backed.Stake)
		}
	}
}

// void starts the story of each undecided batch afresh, under the game's parameters p.
func (c *Chronicle) void(p game.Params) {
	for i, b := range c.Batches {
		if !b.decided() {
			c.unindex(b)
			if len(b.Claims) > 0 {
				b.Voided = c.Height
			}
			c.Batches[i] = &batch{Batch: b.Batch, First: b.First, Earlier: b.Earlier, PeriodFrom: b.PeriodFrom, Game: p, Counts: b.Counts, Voided: b.Voided}
		}
	}
}
