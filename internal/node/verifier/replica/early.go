package replica

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"

	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// Under a long window the last final state is 8 days old, and takes most of a day to catch up from. So a node with no
// stake starts early, from a recent state on a lender's word. Until that state is final it has no final one, and judges no earlier root.

// earlyFormat holds the batch that the node started from, if that may not have been final.
var earlyFormat = disk.Format{Name: "early start", Version: 1}

func (r *Replica) earlyPath() string { return filepath.Join(r.Data, "early-start") }

// IsEarly reports whether the state that the node started from is not final as of this head.
func (h *Head) IsEarly() bool { return h.Agreed > h.Final.Batch && h.Params.IsLong() }

func (r *Replica) sources() []follow.Source {
	sources := r.Lookout.Keepsakes(r.Genesis)
	if r.Player == nil {
		sources = append(sources, follow.Lenders(r.Genesis, r.Up, r.Lenders)...)
	}
	return append(sources, follow.Verifiers(r.Genesis, r.Up, r.Sources)...)
}

// noteStart is for a state that is not from the node's present files.
func (r *Replica) noteStart(batch uint64) error {
	if r.Player != nil || len(r.Lenders) == 0 {
		return disk.RemoveAll(r.earlyPath()) // the checkpoint that follows syncs the folder
	}
	return earlyFormat.WriteBytes(r.earlyPath(), binary.LittleEndian.AppendUint64(nil, batch))
}

// startedAfter reports whether the node may have started from a later batch than a final one. With a stake, it could not defend those between.
func (r *Replica) startedAfter(final uint64) bool {
	note, err := earlyFormat.ReadBytes(r.earlyPath())
	return !errors.Is(err, os.ErrNotExist) && (len(note) != 8 || binary.LittleEndian.Uint64(note) > final)
}
