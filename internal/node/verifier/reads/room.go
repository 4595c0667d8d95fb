package reads

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/home"
)

const (
	// backlogBytes of history wait for an archive only if it has stopped taking them.
	backlogBytes = 4 * history.VolumeBytes
	// pruningBlocks pass between a challenger's questions about pruning, while its disk has room.
	pruningBlocks = 15
)

// diskUse is what decides how much of the disk history leaves to the rest of the node.
type diskUse struct {
	reserve, dispute int64 // what replay needs free, and what a long dispute can add
	waiting          int64 // of history that the archive lacks
	free, ballast    int64
	// More ledger nodes than may lie keep every block for good, or fewer do and some are set to prune. Only a challenger with an archive asks.
	refillable, pruned bool
}

// floor is well above the reserve, so that history's own growth never takes that.
func (u diskUse) floor() int64 { return u.reserve * 3 / 2 }

// wantedBallast stands in for the history that a challenger cannot give up, since it is the last copy.
// It matches that byte for byte, up to all that a dispute needs, and is let go as others take the reserve.
func (u diskUse) wantedBallast() int64 {
	if !u.pruned {
		return 0
	}
	affordable := u.ballast + max(0, u.free-u.floor()) - max(0, u.reserve-u.free)
	return max(0, min(u.waiting, u.reserve+u.dispute, affordable))
}

// room has a challenger outlive a disk that others fill, by giving up what the ledger can make again.
// History that could not be made again stops short of what a dispute would need.
func (u diskUse) room() history.Room {
	room := history.Room{Reserve: u.reserve, Floor: u.floor(), Yield: u.refillable}
	if u.pruned && u.waiting > backlogBytes {
		room.Floor += max(0, u.dispute-u.ballast)
	}
	return room
}

func (h *Historian) ballast() disk.Ballast {
	return disk.Ballast(filepath.Join(h.Data, home.BallastFile))
}

// leaveRoom asks the ledger if that is due, or if the disk is short. Without an answer, it takes a pruned ledger to stay so.
func (h *Historian) leaveRoom(ctx context.Context, reserve int64, due bool) {
	u := diskUse{reserve: reserve, waiting: h.History.View().WaitingBytes(), ballast: h.ballast().Bytes()}
	free, err := disk.FreeBytes(h.Data)
	if err == nil && h.Player != nil && h.keeping.Archive != nil {
		u.free, u.pruned = free, h.ledgerPruned || u.ballast > 0
		if due || free < 2*reserve {
			ctx, cancel := context.WithTimeout(ctx, h.Genesis.BlockTime())
			defer cancel()
			first := h.Up.Pruning(ctx, 1)
			u.refillable, u.pruned = first.Lasting, !first.Lasting && (first.Threatened || u.pruned)
		}
	}
	if h.ledgerPruned = u.pruned; u.pruned {
		u.dispute = h.keeping.DisputeBytes()
	}
	if err := h.ballast().Hold(u.wantedBallast()); err != nil {
		h.ballastWarnings.Do(func() { h.Log.Warn("the room that is held for duels cannot be changed", "error", err) })
	}
	u.ballast = h.ballast().Bytes()
	h.History.LeaveFree(u.room())
}

func (h *Historian) keepRoom(ctx context.Context) error {
	for blocks := 0; clock.Sleep(ctx, h.Genesis.BlockTime()); blocks++ {
		h.leaveRoom(ctx, h.DiskReserve(), blocks%pruningBlocks == 0)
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
