//go:build guest

package main

import (
	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/machine/guest/mem"
)

// The assembly reads these through go_asm.h.
const (
	stackTop = abi.StackTop
	callHalt = abi.Halt
)

func entry()

// main never runs. It only keeps the linker from dropping what the image builder looks for.
func main() {
	entry()
	mem.Move(nil, nil, 0)
	mem.Clear(nil, 0)
	mem.Equal(nil, nil, 0)
}
