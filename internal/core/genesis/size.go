package genesis

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"time"
)

// Size is a named set of caps, with their floor, and the verifier that the drill of docs/watchers/drill.md gives them.
type Size struct {
	Name     string // the transactions a second that it serves, in 2 s blocks
	Floor    Floor
	High     Floor // those of a block's signatures, work and bytes that are above the floor's
	Cores    int   // of AMD Zen 4 or 5
	MemoryGB int   // for the largest state of 3 million accounts, 13 assets and the default room
	// Drilled says that such a verifier has passed with the slowest known attack. Otherwise the caps are only for measuring.
	Drilled bool
	// OldCores passed before edition 4, whose frames are heavier. It is 0 if none did.
	OldCores int
}

// Sizes lists them, the smallest first.
func Sizes() []Size {
	return []Size{
		{Name: "110k", Floor: Floor{Frames: 9216, Signatures: 220_000, Work: 1_700_000, Bytes: 12 << 20}, Cores: 8, MemoryGB: 36, Drilled: true, OldCores: 8},
		{Name: "400k", Floor: DefaultLimits().Floor, High: Floor{Work: DefaultLimits().BlockWork}, Cores: 8, MemoryGB: 36, Drilled: true, OldCores: 12},
		{
			Name: "1m", Floor: Floor{Frames: 9216, Signatures: 1_300_000, Work: 3_300_000, Bytes: 64 << 20},
			High: Floor{Signatures: 2_200_000, Work: 6_000_000, Bytes: 104 << 20}, Cores: 16, MemoryGB: 48,
		},
	}
}

// DrilledSizes lists those that a chain with real money is offered under an edition, the smallest first.
func DrilledSizes(edition uint32) (drilled []Size) {
	for _, size := range Sizes() {
		if edition < pricedEdition {
			size.Cores = size.OldCores
		}
		if size.Drilled && size.Cores > 0 {
			drilled = append(drilled, size)
		}
	}
	return drilled
}

// Holds reports whether l's floor of signatures and work is within the size's.
func (s Size) Holds(l Limits) bool {
	return l.AtFloor().Signatures <= s.Floor.Signatures && l.AllWork() <= s.Floor.Work
}

// LargestWithin returns the last of some sizes that asks no verifier to grow, or else the first.
func (l Limits) LargestWithin(sizes []Size) Size {
	within := sizes[0]
	for _, size := range sizes {
		if size.Floor.Signatures <= l.AtFloor().Signatures && size.Floor.Work <= l.AllWork() {
			within = size
		}
	}
	return within
}

// AllWork returns the most gas that a block at the floor can use, in turns.
func (l Limits) AllWork() uint64 { return l.AtFloor().Work * uint64(max(l.Width, 1)) }

// SizeNamed finds one.
func SizeNamed(name string) (Size, error) {
	var names []string
	for _, size := range Sizes() {
		if strings.EqualFold(size.Name, name) {
			return size, nil
		}
		names = append(names, size.Name)
	}
	return Size{}, fmt.Errorf("no caps are named %q; choose from %s", name, strings.Join(names, ", "))
}

// OfferedSize is [SizeNamed] for the chain's own caps. Only a devnet may have any that have not passed the drill under its edition.
func (g *Genesis) OfferedSize(edition uint32, name string) (Size, error) {
	size, err := SizeNamed(name)
	if largest := LargestDrilledSize(edition); err == nil && size.Floor.Work > largest.Floor.Work && !g.Devnet {
		return Size{}, fmt.Errorf("no challenger has passed the drill at the caps %s under edition %d, so only a devnet can have them; the largest that have passed are %s",
			size.Name, edition, largest.Name)
	}
	return size, err
}

// LargestDrilledSize returns the last of [DrilledSizes].
func LargestDrilledSize(edition uint32) Size {
	sizes := DrilledSizes(edition)
	return sizes[len(sizes)-1]
}

// UseSize gives l those caps and that floor, and the room for their bytes. A width
// cannot fall before edition 4, so if l has one it gets less work, and its worst block is no heavier.
func (l *Limits) UseSize(s Size) {
	narrowed := func(work uint64) uint64 { return work / uint64(max(l.Width, 1)) }
	l.BlockSignatures, l.BlockWork, l.Floor = max(s.High.Signatures, s.Floor.Signatures), narrowed(max(s.High.Work, s.Floor.Work)), s.Floor
	l.Floor.Work = narrowed(s.Floor.Work)
	l.fitInbox()
	l.ChunkBytes, l.DataLane.Bytes = max(l.ChunkBytes, DefaultLimits().ChunkBytes), max(s.High.Bytes, s.Floor.Bytes)
	l.BlockBytes = l.GameLane.Bytes + l.DataLane.Bytes + l.OrdinaryLane.Bytes
}

// fitInbox keeps the inbox within its quarter of a floor that a width has divided.
func (l *Limits) fitInbox() {
	if l.Width > 1 {
		l.InboxWork = min(l.InboxWork, l.Floor.Work/4)
	}
}

// Size returns the smallest that has l's floor of signatures and work, or else the largest.
func (l Limits) Size() (size Size) {
	for _, size = range Sizes() {
		if size.Holds(l) {
			break
		}
	}
	return size
}

// MemoryNeeded returns the GB that a verifier needs under t: that of the largest state, with
// what can pass its outbox while a long window's payouts wait, and what larger caps add to it.
func (g *Genesis) MemoryNeeded(t Terms) uint64 {
	worst := g.WorstMemoryGB(g.RoomUnder(t))
	if t.Game.IsLong() {
		worst += uint64(math.Round(t.OverflowGB())) + longSweepGB
	}
	return max(g.MemoryUnder(t), worst) + uint64(t.Limits.Size().MemoryGB-Sizes()[0].MemoryGB)
}

// CoresNeeded estimates the cores that a verifier needs for l's floor, from the drilled sizes on either side of it.
func (l Limits) CoresNeeded(edition uint32, blockTime time.Duration) float64 {
	const statedBlockTime = 2 * time.Second
	floor := l.AtFloor()
	var above, below Size
	for _, size := range DrilledSizes(edition) {
		if below, above = above, size; size.Holds(l) {
			break
		}
	}
	share := max(
		float64(floor.Signatures-below.Floor.Signatures)/float64(above.Floor.Signatures-below.Floor.Signatures),
		(float64(l.AllWork())-float64(below.Floor.Work))/float64(above.Floor.Work-below.Floor.Work))
	return (float64(below.Cores) + share*float64(above.Cores-below.Cores)) * float64(statedBlockTime) / float64(blockTime)
}

// CheckNoWider refuses to give a chain a width, or a greater one. Only a devnet may have that, to try an older chain's terms.
func (g *Genesis) CheckNoWider(from, to Limits) error {
	if g.Devnet || to.Width <= max(from.Width, 1) {
		return nil
	}
	return errors.New("limits.width cannot be raised: sequencers make no turns, so only a hostile operator would gain; raise limits.block_work instead")
}
