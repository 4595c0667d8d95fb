//go:build !amd64

package state

func packs() bool { return false }

func packSome([]byte, []uint64, []Cell, []uint32) ([]byte, int) { panic("state: no kernel packs") }
