package follow

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// furthestFile is in the home, since the data is set aside at a restore.
const furthestFile = "restores.bin"

// Furthest returns [ledgerclient.Restores.Eras].
func (l *Lookout) Furthest() ([]byte, error) {
	encoded, err := os.ReadFile(filepath.Join(l.Home, furthestFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return encoded, err
}

// keepFurthest runs apart from all else, so that a slow disk holds up nothing. A restore ends it, and is then saved by the next run.
func (l *Lookout) keepFurthest(ctx context.Context) {
	for ctx.Err() == nil {
		changed := l.Eras.Changed()
		l.saveFurthest()
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// saveFurthest saves the eras, unless they have forgotten a restore that skipped as far. Validators
// who restore one backup twice, and have lost their record of the first time, would give out the same numbers again.
func (l *Lookout) saveFurthest() {
	eras := l.Eras.List()
	if len(eras.Handovers()) == 0 {
		return
	}
	encoded, _ := l.Furthest() // one that cannot be read is replaced
	if saved, err := l.DecodeEras(encoded); err == nil {
		before, now := ledgerclient.FurthestRestore(saved), ledgerclient.FurthestRestore(eras)
		if saved.Newest().Number >= eras.Newest().Number || now.Skip <= before.Skip && now.Number != before.Number {
			return
		}
	}
	if err := disk.ReplaceBytes(filepath.Join(l.Home, furthestFile), 0o644, eras.Encode()); err != nil {
		l.Log.Warn("cannot save the handovers for a later restore", "error", err)
	}
}
