package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// SyncTree saves all that lies under dir, by syncing its whole file system.
func SyncTree(dir string) error {
	file, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer file.Close()
	return unix.Syncfs(int(file.Fd()))
}
