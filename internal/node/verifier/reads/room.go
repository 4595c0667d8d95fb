package reads

import (
	"context"
	"fmt"

	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// backlogBytes of history wait for an archive only if it has stopped taking them.
const backlogBytes = 4 * history.VolumeBytes

// diskUse is what decides how much of the disk history leaves to the rest of the node.
type diskUse struct {
	reserve, dispute int64 // what replay needs free, and what a long dispute can add
	waiting          int64 // of history that the archive lacks
	defends, duels   bool
	// More ledger nodes than may lie have every block, or some have pruned and fewer do. With no answers neither holds.
	refillable, pruned bool
}

// room stops history well short of the reserve, so that its own growth never costs it a block that the archive lacks.
// If that could not be made again, it also stops short of what a dispute would take back.
//
// A challenger must outlive a disk that others fill. It then gives up what the ledger can make again, and the rest only to a duel.
func (u diskUse) room() history.Room {
	room := history.Room{Reserve: u.reserve, Floor: u.reserve * 3 / 2, Yield: u.defends && (u.refillable || u.duels)}
	if u.defends && u.pruned && u.waiting > backlogBytes {
		room.Floor += u.dispute
	}
	return room
}

// leaveRoom asks the ledger only if its answer could matter.
func (h *Historian) leaveRoom(ctx context.Context, reserve int64, duels int) {
	u := diskUse{reserve: reserve, waiting: h.History.View().WaitingBytes(), defends: h.Player != nil, duels: duels > 0}
	free, err := disk.FreeBytes(h.Data)
	if err == nil && u.defends && h.keeping.Archive != nil && (free < 2*reserve || u.waiting > backlogBytes) {
		ctx, cancel := context.WithTimeout(ctx, h.Genesis.BlockTime())
		defer cancel()
		first := h.Up.Pruning(ctx, 1)
		u.refillable, u.pruned, u.dispute = first.Kept, first.ByAny && !first.Kept, h.keeping.DisputeBytes()
	}
	h.History.LeaveFree(u.room())
}

func (h *Historian) keepRoom(ctx context.Context) error {
	for clock.Sleep(ctx, h.Genesis.BlockTime()) {
		h.leaveRoom(ctx, h.DiskReserve(), h.Ledger.Get().Duels)
	}
	return ctx.Err()
}

// NeedsRoom reports whether the disk is about to stop history, or to cost it what no setting gave up.
func (h *Historian) NeedsRoom() bool {
	free, err := disk.FreeBytes(h.Data)
	const warningShare = 10 // of history's size
	room := h.History.Room()
	return err == nil && free < room.Floor+max(room.Reserve/2, h.Recorded.Get().Bytes()/warningShare)
}

// RoomNote says what a full disk will do to history.
func (h *Historian) RoomNote() string {
	room := h.History.Room()
	if h.keeping.Archive == nil {
		return fmt.Sprintf("the oldest history is dropped once under %d MiB is free", room.Reserve>>20)
	}
	return fmt.Sprintf("unless the archive takes the old history, no more is recorded once under %d MiB is free", room.Floor>>20)
}
