//go:build !amd64

package hint

import "unsafe"

func pause()                           {}
func willRead(unsafe.Pointer, uintptr) {}
