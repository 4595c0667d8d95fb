//go:build guest

// Command guest is the program inside the machine.
package main

import (
	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/machine/abi"
	"github.com/tidewell/quayside/internal/machine/hostcall"
)

type workspace struct {
	data [frame.MaxFrameSize]byte
	info abi.FrameInfo
}

func run(w *workspace) {
	hostcall.LoadFrameInfo(&w.info)
	for n := 0; n*frame.PageSize < int(w.info.Length); n++ {
		hostcall.LoadFramePage(n, &w.data[n*frame.PageSize])
	}
}
