package verifier

import (
	"io/fs"
	"path/filepath"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/verifier/challenger"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// DisputeDiskBytes returns what the undecided batches can take before the ledger stops taking data (R12).
// That is their frames and journals, and a third of the journals for images.
func DisputeDiskBytes(t genesis.Terms, edition uint32) int64 {
	blocks := ledger.MostBacklog(t)
	if t.Game.Ranked() {
		blocks = t.Game.Bound()
	}
	return int64(blocks) * (int64(t.Limits.BlockBytes) + int64(t.Limits.MostJournalBytes(edition))*4/3)
}

// checkDiskForDisputes says at a challenger's start if a long dispute could fill its disk.
// All that the node has written counts as room, since history gives way.
func (n *node) checkDiskForDisputes(d challenger.Duty) {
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
	if need := n.DiskReserve() + DisputeDiskBytes(d.Terms, d.Edition); room < need {
		n.Log.Warn("this disk is too small for a long dispute under a hostile operator, and a challenger whose disk fills loses its duels",
			"has_gb", room/1e9, "needs_gb", need/1e9+1)
	}
}
