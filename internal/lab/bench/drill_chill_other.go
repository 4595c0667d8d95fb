//go:build !linux

package bench

// Only Linux lets one process drop a file from the page cache.

func chill(string) {}

func canChill(string) bool { return false }
