//go:build !linux

package state

import "unsafe"

func adviseHugePages(unsafe.Pointer, uintptr) {}

func collapseHugePages(unsafe.Pointer, uintptr) {}

func allocateHugePage() (memory unsafe.Pointer, free func()) {
	return unsafe.Pointer(new([hugePageBytes]byte)), func() {}
}
