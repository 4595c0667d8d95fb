package deploy

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// CheckEmpty refuses a folder that has anything in it.
func CheckEmpty(dir string) error {
	entries, err := os.ReadDir(dir)
	if len(entries) > 0 {
		return fmt.Errorf("%s is not empty; founding a chain never overwrites keys, so choose another folder", dir)
	} else if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// InNewFolder has found fill an empty folder, in which nobody else can found a chain meanwhile.
// If found fails, what it wrote is removed.
func InNewFolder(dir string, mode os.FileMode, found func() error) error {
	if err := os.MkdirAll(dir, mode); err != nil {
		return err
	}
	unlock, err := disk.LockDir(dir)
	if err != nil {
		return err
	}
	defer unlock()
	if err := CheckEmpty(dir); err != nil {
		return err
	}
	if err = found(); err == nil {
		return nil
	}
	written, _ := os.ReadDir(dir) // what cannot be listed stays
	for _, entry := range written {
		path := filepath.Join(dir, entry.Name())
		// The lock does not stop `quayside key new`.
		if isKey, _ := keyfile.Holds(path); !isKey || slices.Contains([]string{TreasuryFile, FaucetFile, AdminFile, CAKeyFile}, entry.Name()) {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}
