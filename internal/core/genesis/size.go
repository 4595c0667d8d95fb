package genesis

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// Size is a named set of caps, with their floor, and the verifier that the drill of docs/watchers/drill.md gives them.
type Size struct {
	Name     string // the transactions a second that it serves, in 2 s blocks
	Floor    Floor
	Work     uint64 // in a block, if that is above the floor's
	Cores    int    // of AMD Zen 5
	MemoryGB int    // for the largest state of 3 million accounts, 13 assets and the default room
	// Drilled says that such a verifier has passed with the slowest known attack. Otherwise the caps are only for measuring.
	Drilled bool
}

// Sizes lists them, the smallest first.
func Sizes() []Size {
	return []Size{
		{Name: "110k", Floor: Floor{Frames: 9216, Signatures: 220_000, Work: 1_700_000, Bytes: 12 << 20}, Cores: 8, MemoryGB: 36, Drilled: true},
		{Name: "400k", Floor: DefaultLimits().Floor, Work: DefaultLimits().BlockWork, Cores: 12, MemoryGB: 36, Drilled: true},
		{Name: "1m", Floor: Floor{Frames: 16_384, Signatures: 2_600_000, Work: 16_000_000, Bytes: 120 << 20}, Cores: 24, MemoryGB: 64},
	}
}

// DrilledSizes lists those that a chain with real money is offered, the smallest first.
func DrilledSizes() []Size {
	return slices.DeleteFunc(Sizes(), func(s Size) bool { return !s.Drilled })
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

// OfferedSize is [SizeNamed] for the chain's own caps. Only a devnet may have any that have not passed the drill.
func (g *Genesis) OfferedSize(name string) (Size, error) {
	size, err := SizeNamed(name)
	if err == nil && !size.Drilled && !g.Devnet {
		return Size{}, fmt.Errorf("no challenger has passed the drill at the caps %s, so only a devnet can have them; the largest that have passed are %s",
			size.Name, LargestDrilledSize().Name)
	}
	return size, err
}

// LargestDrilledSize returns the last of [DrilledSizes].
func LargestDrilledSize() Size {
	sizes := DrilledSizes()
	return sizes[len(sizes)-1]
}

// UseSize gives l those caps and that floor, and the room for their bytes. A width
// cannot fall before edition 4, so if l has one it gets less work, and its worst block is no heavier.
func (l *Limits) UseSize(s Size) {
	narrowed := func(work uint64) uint64 { return work / uint64(max(l.Width, 1)) }
	l.BlockSignatures, l.BlockWork, l.Floor = s.Floor.Signatures, narrowed(max(s.Work, s.Floor.Work)), s.Floor
	l.Floor.Work = narrowed(s.Floor.Work)
	l.fitInbox()
	l.ChunkBytes, l.DataLane.Bytes = max(l.ChunkBytes, DefaultLimits().ChunkBytes), s.Floor.Bytes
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
	floor := l.AtFloor()
	for _, size = range Sizes() {
		if floor.Signatures <= size.Floor.Signatures && l.AllWork() <= size.Floor.Work {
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

// CoresNeeded estimates the Zen 5 cores that a verifier needs for l's floor, from the sizes on either side of it.
func (l Limits) CoresNeeded(blockTime time.Duration) float64 {
	const statedBlockTime = 2 * time.Second
	floor, above, below := l.AtFloor(), l.Size(), Size{}
	if i := slices.Index(Sizes(), above); i > 0 {
		below = Sizes()[i-1]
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
