//go:build !linux

package state

import "unsafe"

func adviseHugePages(unsafe.Pointer, uintptr) {}

func collapseHugePages(unsafe.Pointer, uintptr) {}

func refuseHugePages([]byte) {}
