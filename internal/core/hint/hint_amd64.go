package hint

import "unsafe"

func pause()

//go:noescape
func willRead(memory unsafe.Pointer, size uintptr)

//go:noescape
func willWrite(memory unsafe.Pointer, size uintptr)
