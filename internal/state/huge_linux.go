package state

import (
	"syscall"
	"unsafe"
)

// adviseHugePages covers every huge page that the memory lies in. It is only
// advice, so a kernel that refuses it changes nothing but speed.
func adviseHugePages(memory unsafe.Pointer, size uintptr) {
	advise(memory, size, syscall.MADV_HUGEPAGE)
}

// collapseHugePages is for memory that the heap has used before, whose small pages the advice would not replace.
func collapseHugePages(memory unsafe.Pointer, size uintptr) { advise(memory, size, madvCollapse) }

const madvCollapse = 25

func advise(memory unsafe.Pointer, size, advice uintptr) {
	start := uintptr(memory) &^ (hugePageBytes - 1)
	end := (uintptr(memory) + size + hugePageBytes - 1) &^ (hugePageBytes - 1)
	_, _, _ = syscall.Syscall(syscall.SYS_MADVISE, start, end-start, advice)
}

// allocateHugePage returns that much zeroed memory. It lies outside Go's heap,
// which could neither align it nor give it back at once.
func allocateHugePage() (memory unsafe.Pointer, free func()) {
	// The half that alignment leaves over is never touched, and takes no memory.
	mapped, err := syscall.Mmap(-1, 0, 2*hugePageBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE|syscall.MAP_NORESERVE)
	if err != nil {
		panic("state: out of memory: " + err.Error())
	}
	_ = syscall.Madvise(mapped, syscall.MADV_HUGEPAGE)
	return unsafe.Pointer(&mapped[-uintptr(unsafe.Pointer(&mapped[0]))%hugePageBytes]), func() { _ = syscall.Munmap(mapped) }
}
