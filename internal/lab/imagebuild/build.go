// Package imagebuild turns a Go program into an image for the machine.
//
// The stock compiler builds the program for linux/riscv64, runtime and all.
// The builder then copies out the functions that the entry point can reach,
// lays them out afresh and mends their calls. An image therefore depends only
// on the code in it, and not on what else the linker happened to see.
//
// Of the runtime, stack growth and the panics behind bounds checks become
// traps, the garbage collector's write barrier reads as switched off, and the
// memory primitives are replaced by the program's own. Everything else is
// refused by name, with the chain of calls that reached it:
//
//	main.entry → main.run → rules.open: calls runtime.newobject, but the guest has no Go runtime
package imagebuild

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// Toolchain is the Go release that builds every image. Another release makes
// other code, which is another image and so another chain.
const Toolchain = "go1.27.3"

// ErrRefused means that the program holds something the machine cannot run.
var ErrRefused = errors.New("the guest cannot contain this")

// Output is a built image.
type Output struct {
	Image      []byte
	Symbols    []byte // a line for each function: its address in hex, and its name
	StackBytes int    // the most stack that the program can use
}

// Build compiles the main package in source and makes an image of it. The program
// starts at the assembly function main.entry.
func Build(ctx context.Context, source string) (*Output, error) {
	dir, err := os.MkdirTemp("", "quayside-guest")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	path := filepath.Join(dir, "guest.elf")
	if err := compile(ctx, source, path); err != nil {
		return nil, err
	}
	program, err := readProgram(path)
	if err != nil {
		return nil, err
	}
	return link(program)
}

func compile(ctx context.Context, source, output string) error {
	cmd := exec.CommandContext(ctx, "go", "build", "-o", output,
		"-tags=guest", "-trimpath", "-buildvcs=false", "-pgo=off", "-ldflags=-buildid= -w",
		"-gcflags=all=-d=compressinstructions=0", "-asmflags=all=-d=compressinstructions=0")
	cmd.Dir = source
	// An empty variable would give way to the user's "go env -w" file, so
	// GOFLAGS and GOEXPERIMENT are set to values that change nothing.
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0", "GOOS=linux", "GOARCH=riscv64", "GORISCV64=rva20u64",
		"GOTOOLCHAIN="+Toolchain, "GOFLAGS=-mod=readonly", "GOEXPERIMENT=,", "GOFIPS140=off", "GOWORK=off")
	if log, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("compile %s: %w\n%s", source, err, log)
	}
	return nil
}
