//go:build !linux

package disk

import (
	"io/fs"
	"path/filepath"
)

// SyncTree saves all that lies under dir.
func SyncTree(dir string) error {
	return filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return SyncDir(path)
	})
}
