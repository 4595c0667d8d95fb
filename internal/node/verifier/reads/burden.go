package reads

import (
	"errors"
	"fmt"
	"math"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
)

// A challenger's machine is sized for replay and duels at the caps, so its history gets only what those leave.
// A block that is left out costs what it costs a challenger with no history, and is refilled later.
const (
	// lightBlock is the burden up to which a block is always recorded. That is a fifth of a full one at the default caps.
	// 40,000 ordinary transactions a second come to 830,000, so a liar alone cannot make a gap.
	lightBlock = 1_200_000
	// burdenSpan is about how many blocks the usual burden is taken over.
	burdenSpan = 16
	// bytesPerBurden is the memory of recording blocks, with their queue and buffers: 4 GB at the default caps.
	bytesPerBurden = 768
)

var (
	errDuelsFirst = errors.New("this challenger's duels need the cores")
	errSlowDisk   = errors.New("history fell too far behind replay; the disk is too slow")
)

// burdenOf returns a block's transactions and declared work, which bound what there is to record.
func burdenOf(b *replica.Block) uint64 {
	burden := uint64(b.Summary.Transactions)
	for _, placed := range b.Frames {
		_, work := frame.Cost(placed.Kind, placed.Bytes)
		burden += uint64(work)
	}
	return burden
}

// usualBurden is the moving average of blocks' burdens. The large block that follows a pause does not make a light load heavy.
type usualBurden float64

func (u *usualBurden) add(burden uint64) uint64 {
	if *u == 0 {
		*u = usualBurden(burden)
	}
	*u += (usualBurden(burden) - *u) / burdenSpan
	return uint64(math.Ceil(float64(*u)))
}

// cannotAfford says why a challenger should not record a block. It is given each in turn.
func (h *Historian) cannotAfford(b *replica.Block) error {
	if h.Player == nil {
		return nil
	}
	burden := burdenOf(b)
	usual := h.usual.add(burden)
	switch pressed := h.Pressed(); {
	case burden <= h.LightBlock:
		return nil
	case usual <= h.LightBlock:
	case pressed.Late || pressed.AwaitsReplay || h.Player.InDuel() && b.Height+replica.StaleBlocks < h.Up.Tip().Height:
		return errDuelsFirst
	}
	return h.lacksMemory(burden * bytesPerBurden)
}

// lacksMemory fails if a challenger could not take so many bytes, and still have those that a duel needs.
func (h *Historian) lacksMemory(bytes uint64) error {
	if h.Player == nil {
		return nil
	}
	need := bytes + uint64(h.Engine.DuelBytes())
	if spare, unknown := h.SpareMemory(); unknown == nil && spare < need {
		return fmt.Errorf("that and a duel need %d MiB more memory, and this challenger can get %d MiB", need>>20, spare>>20)
	}
	return nil
}
