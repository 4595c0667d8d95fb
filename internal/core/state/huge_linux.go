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

// refuseHugePages is for a mapping of which little is used.
func refuseHugePages(memory []byte) { _ = syscall.Madvise(memory, syscall.MADV_NOHUGEPAGE) }
