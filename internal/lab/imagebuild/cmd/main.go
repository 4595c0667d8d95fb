// Command cmd rebuilds the guest image. Run it with "go generate ./internal/core/machine".
package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"

	"github.com/tidewell/quayside/internal/lab/imagebuild"
)

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run() error {
	out, err := imagebuild.Build(context.Background(), "./guest")
	if err != nil {
		return err
	}
	fmt.Printf("guest image %x: %d bytes, at most %d of stack\n", sha256.Sum256(out.Image), len(out.Image), out.StackBytes)
	return errors.Join(os.WriteFile("guest.img", out.Image, 0o644), os.WriteFile("guest.sym", out.Symbols, 0o644))
}
