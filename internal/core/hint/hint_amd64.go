package hint

import "unsafe"

func pause()

//go:noescape
func willRead(memory unsafe.Pointer, size uintptr)
