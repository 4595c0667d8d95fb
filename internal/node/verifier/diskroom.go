package verifier

import (
	"io/fs"
	"path/filepath"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// journalBytesPerWork is above what the attacks of docs/watchers/drill.md write, besides their frames, with a third more for images.
const journalBytesPerWork = 20

// DisputeDiskBytes returns what the undecided batches can take before the ledger stops taking data (R12).
func DisputeDiskBytes(t genesis.Terms) int64 {
	caps, blocks := t.Limits.AtCaps(), ledger.MostBacklog(t)
	if t.Game.Ranked() {
		blocks = t.Game.Bound()
	}
	return int64(blocks) * (int64(caps.Bytes) + journalBytesPerWork*int64(caps.Work)*int64(max(t.Limits.Width, 1)))
}

// checkDiskForDisputes says at a challenger's start if a long dispute could fill its disk.
// All that the node has written counts as room, since history gives way.
func (n *node) checkDiskForDisputes(t genesis.Terms) {
	room, err := disk.FreeBytes(n.Data)
	if err != nil || n.Genesis.Devnet {
		return
	}
	_ = filepath.WalkDir(n.Data, func(_ string, entry fs.DirEntry, err error) error { // a file that vanishes counts for nothing
		if err == nil {
			if info, err := entry.Info(); err == nil {
				room += info.Size()
			}
		}
		return nil
	})
	if need := n.DiskReserve() + DisputeDiskBytes(t); room < need {
		n.Log.Warn("this disk is too small for a long dispute under a hostile operator, and a challenger whose disk fills loses its duels",
			"has_gb", room/1e9, "needs_gb", need/1e9+1)
	}
}
