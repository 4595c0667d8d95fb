//go:build guest

// Command guest is the program inside the machine. It loads one frame, checks
// its signature and hands it to the exchange's rules, as replay does natively.
//
// It is built only by package imagebuild, which says what it cannot contain.
// After a change to anything that it reaches, run "go generate ./internal/core/machine".
package main

import (
	"unsafe"

	"github.com/tidewell/quayside/internal/core/exchange/rules"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/machine/hostcall"
)

// workspace is all of the guest's memory but its stack. It starts as zero.
type workspace struct {
	info       abi.FrameInfo
	data       [frame.MaxFrameSize]byte
	signatures signatures
	scratch    rules.Scratch
	host       rules.Host
}

// This does not compile if the workspace outgrows RAM.
const _ = abi.WorkspaceSize - unsafe.Sizeof(workspace{})

func run(w *workspace) {
	hostcall.LoadFrameInfo(&w.info)
	data := w.data[:w.info.Length]
	for n := 0; n*frame.PageSize < len(data); n++ {
		hostcall.LoadFramePage(n, &data[n*frame.PageSize])
	}
	authentic := w.signatures.check(&w.host, &w.info, data)
	hostcall.Label(0)
	var placed frame.Placed
	placed.Kind, placed.First, placed.Paid, placed.Bytes = frame.Kind(w.info.Kind), w.info.First, w.info.Paid, data
	placed.Height = uint64(w.info.HeightHigh)<<32 | uint64(w.info.HeightLow)
	rules.Execute(&w.host, &w.scratch, &placed, authentic)
	hostcall.Label(0)
}
