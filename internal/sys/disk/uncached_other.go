//go:build !linux

package disk

const uncached = 0
