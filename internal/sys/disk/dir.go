package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// LockDir makes dir, and keeps a second node out of it until unlock is called or the process ends.
func LockDir(dir string) (unlock func(), _ error) {
	if err := MkdirAll(dir); err != nil {
		return nil, err
	}
	file, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	unlock = func() {
		_ = syscall.Flock(int(file.Fd()), syscall.LOCK_UN) // a child that is being started shares the file for a moment
		_ = file.Close()                                   // it was only read
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		unlock()
		return nil, fmt.Errorf("%s is in use by another node: %w", dir, err)
	}
	return unlock, nil
}

// FreeBytes returns the room left on the disk that holds dir.
func FreeBytes(dir string) (int64, error) {
	if mounted, ok := holder(dir).(interface{ FreeBytes() int64 }); ok {
		return mounted.FreeBytes(), nil
	}
	var disk syscall.Statfs_t
	err := syscall.Statfs(dir, &disk)
	return int64(disk.Bavail * uint64(disk.Bsize)), err
}

// FreeInodes returns how many more files the disk that holds dir can take, and false if it sets no limit.
func FreeInodes(dir string) (uint64, bool) {
	var disk syscall.Statfs_t
	err := syscall.Statfs(dir, &disk)
	return disk.Ffree, err == nil && disk.Files > 0
}

// SyncDir makes the creations, renames and removals in dir survive a power loss.
func SyncDir(dir string) error {
	file, err := OpenFile(dir, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// MkdirAll creates dir and its missing parents so that they survive a power loss.
func MkdirAll(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(dir))
	if err := MkdirAll(parent); err != nil {
		return err
	}
	if err := holder(dir).Mkdir(dir); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	return SyncDir(parent)
}
