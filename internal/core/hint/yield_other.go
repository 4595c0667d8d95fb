//go:build !linux

package hint

func yield() { pause() }
