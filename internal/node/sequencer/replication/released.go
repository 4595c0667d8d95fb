package replication

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// migrateSnapshots moves the newest snapshot out of the folders in which earlier releases had Raft keep them.
func migrateSnapshots(dir string, to *snapshots) error {
	old := filepath.Join(dir, "snapshots")
	folders, err := os.ReadDir(old)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var newest string
	at := to.position()
	for _, folder := range folders {
		var p Position
		_, err := fmt.Sscanf(folder.Name(), "%d-%d-", &p.Term, &p.Index)
		if err == nil && filepath.Ext(folder.Name()) != ".tmp" && at.before(p) {
			newest, at = folder.Name(), p
		}
	}
	if newest != "" {
		from, err := raft.NewFileSnapshotStoreWithLogger(dir, 1, hclog.NewNullLogger())
		if err != nil {
			return err
		}
		meta, state, err := readReleased(from, newest, at)
		if err != nil {
			return fmt.Errorf("snapshot %s: %w: %w", newest, disk.ErrDamaged, err)
		}
		if err := to.save(*meta, state); err != nil {
			return err
		}
	}
	return disk.RemoveAll(old)
}

// readReleased checks a snapshot's description, which has no checksum, against what else is known.
func readReleased(from *raft.FileSnapshotStore, id string, at Position) (*raft.SnapshotMeta, []byte, error) {
	meta, reader, err := from.Open(id)
	if err != nil {
		return nil, nil, err
	}
	defer reader.Close()
	state, err := io.ReadAll(reader)
	if err == nil && (meta.ID != id || (Position{meta.Term, meta.Index}) != at || meta.Size != int64(len(state)) ||
		meta.Version != raft.SnapshotVersionMax || meta.ConfigurationIndex != 1) { // the group is set by the first entry, for good
		err = errors.New("its description does not fit it")
	}
	return meta, state, err
}
