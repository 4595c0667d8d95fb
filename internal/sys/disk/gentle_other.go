//go:build !linux

package disk

// SyncGently is Sync.
func SyncGently(file File, _ int64) error { return file.Sync() }
